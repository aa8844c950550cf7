"""A slow task moves one part from one retained count to another, with a long loop in between, and
faults before the second step.

After the resume the two counts must still add up. The control's loop is short enough for one scan.
"""


from programs_plant import CONTROL, Plant, main, need, wait


TEXT = """VAR_GLOBAL Go : BOOL; Zero : DINT; END_VAR
VAR_GLOBAL RETAIN Stock : DINT := 100; Shipped : DINT; END_VAR
PROGRAM Tick VAR N : DINT; END_VAR N := N + 1; END_PROGRAM
PROGRAM Mover
VAR K, Sum : DINT; END_VAR
IF Go THEN
    Stock := Stock - 1;
    FOR K := 1 TO %d DO Sum := Sum XOR K; END_FOR;
    Shipped := Shipped + 1 / Zero;
END_IF;
END_PROGRAM
CONFIGURATION Line
  TASK Quick(INTERVAL := T#50ms, PRIORITY := 1);
  TASK Slow(INTERVAL := T#2s, PRIORITY := 2, SLICE := 200000);
  PROGRAM Tick WITH Quick : Tick; PROGRAM Mover WITH Slow : Mover;
END_CONFIGURATION
"""


def test():
    with Plant(TEXT % (10 if CONTROL else 100000)) as plant:
        plant.up()
        plant.write("Go", "TRUE")
        need(wait(lambda: plant.states().get("k") == "faulted"), "it did not fault")
        plant.must("resume", "k")
        need(plant.running(), "it did not resume")
        stock, shipped = map(int, plant.read("Stock", "Shipped"))
        return stock + shipped == 100, "100 parts in all", f"{stock + shipped} parts"


main(test)
