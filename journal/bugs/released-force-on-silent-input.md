# The manual said that a released input always keeps its forced value

- **Found by** a model, from reading the code.
- **Cause.** A program that may assign an input has each input put back to its coupler's last value before a scan. That undoes a released force too, even while the coupler is silent.
- **Fix.** The manual says so. The behaviour stays, since the coupler's value is the better one to go on with.
