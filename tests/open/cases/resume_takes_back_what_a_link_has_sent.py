"""A slow task takes a part from a retained stock, which a link passes on, and faults some slices
later. The receiver has counted that part, so the resume must not put it back.

The control's loop is short enough for one scan.
"""

from programs_plant import CONTROL, Plant, main, need, wait


GIVER = """VAR_GLOBAL Go : BOOL; Zero : DINT; END_VAR
VAR_GLOBAL RETAIN Stock : DINT := 100; END_VAR
PROGRAM Mover VAR K, Sum : DINT; END_VAR
IF Go THEN
    Stock := Stock - 1;
    FOR K := 1 TO %d DO Sum := Sum XOR K; END_FOR;
    Sum := 1 / Zero;
END_IF;
END_PROGRAM
CONFIGURATION Line
  TASK Slow(INTERVAL := T#2s, SLICE := 200000); PROGRAM Mover WITH Slow : Mover;
END_CONFIGURATION
"""
TAKER = """PROGRAM Taker VAR Stock : DINT; Least : DINT := 100; END_VAR
Least := MIN(Least, Stock); END_PROGRAM"""


def test():
    with Plant({"k": GIVER % (10 if CONTROL else 400000), "taker": TAKER}) as plant:
        plant.tail = '[[link]]\nfrom = "k.Stock"\nto = "taker.Stock"\n'
        plant.save()
        plant.up()
        plant.write("Go", "TRUE")
        need(wait(lambda: plant.states().get("k") == "faulted"), "it did not fault")
        plant.must("resume", "k")
        need(plant.running(), "it did not resume")
        stock, least = int(plant.read("Stock")), int(plant.read("Least", of="taker"))
        return stock <= least, "a stock that has not gone back", f"{least}, and then {stock}"


main(test)
