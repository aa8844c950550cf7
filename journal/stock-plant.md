# A whole plant of adapters

The question for a machine of 32 cores: do 3,000 adapters of the reference mix start and outlive 20 kills, and if not, which threads run out of CPU?
