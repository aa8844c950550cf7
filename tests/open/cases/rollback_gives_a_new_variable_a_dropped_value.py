"""While the plant is off, deploys drop retained variables and add new ones of their names, with
rollbacks between. A new one must start with its own value. One whose drop or change of type is
rolled back must have its stored value. The control rolls nothing back.
"""

from programs_plant import CONTROL, Plant, main, need


TEXT = "PROGRAM Main\nVAR RETAIN Produced : DINT; %s END_VAR\nEND_PROGRAM\n"
KEPT = "Kept, Retyped : INT;"


def test():
    with Plant(TEXT % f"{KEPT} Early, Undone : INT;") as plant:

        def deploy(variables):
            plant.edit(TEXT % variables)
            plant.must("deploy", "--accept-loss")

        def roll_back(*words):
            plant.must("deploy", "--rollback", "--accept-loss", *words)

        names = ["Kept", "Retyped", "Early", "Undone"]
        plant.up()
        plant.must("deploy")
        for name in names:
            plant.write(name, 30)
        plant.shut_down()
        deploy(f"{KEPT} Undone : INT;")
        deploy(KEPT)
        if not CONTROL:
            roll_back()
            roll_back("--undo")
            deploy("Retyped : STRING;")
            roll_back()
        deploy(f"{KEPT} Early, Undone : REAL := 2.5;")
        plant.start()
        need(plant.running(), "no restart")
        got = plant.read(*names)
        return got == ["30", "30", "2.5", "2.5"], "30 in the old two, and 2.5 in the new", got


main(test)
