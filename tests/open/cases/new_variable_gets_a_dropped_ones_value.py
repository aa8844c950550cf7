"""While the plant is off, one deploy drops a retained variable, and the next adds a new one of its
name. That must start with its own value, and keep what it is given.
The control starts the plant between the two.
"""


from programs_plant import CONTROL, Plant, main, need


TEXT = "PROGRAM Main\nVAR RETAIN Produced : DINT; %s END_VAR\nEND_PROGRAM\n"


def test():
    with Plant(TEXT % "Pressure : INT := 25; (* In tenths of a bar. *)") as plant:
        plant.up()
        plant.edit(TEXT % "Pressure : INT := 25;")
        plant.must("deploy")
        plant.write("Pressure", 30)
        plant.shut_down()
        plant.edit(TEXT % "")
        plant.must("deploy", "--accept-loss")
        if CONTROL:
            plant.start()
            need(plant.running(), "no restart")
            plant.shut_down()
        plant.edit(TEXT % "Pressure : REAL := 2.5; (* In bar. *)")
        plant.must("deploy")
        plant.start()
        need(plant.running(), "no restart")
        got = plant.read("Pressure")
        plant.write("Pressure", 4.5)
        plant.shut_down()
        plant.start()
        need(plant.running(), "no second restart")
        got = [got, plant.read("Pressure")]
        return got == ["2.5", "4.5"], "the initial 2.5, and then the 4.5 written", got


main(test)
