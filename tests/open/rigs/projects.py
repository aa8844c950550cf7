"""Small Logix exports and TwinCAT files, and ways to run them."""

import atexit
import csv
import io
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from own_network import enter_own_network

enter_own_network()


VPLC = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else "vplc"
CONTROL = "--control" in sys.argv
DIR = tempfile.mkdtemp(prefix="engineer-")
atexit.register(shutil.rmtree, DIR, True)
ENV = dict(os.environ, XDG_CACHE_HOME=os.path.join(DIR, "cache"), HOME=DIR)


def end(status, text):
    print(text)
    sys.exit(status)


def put(name, text):
    path = os.path.join(DIR, name)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(text if isinstance(text, bytes) else text.encode())
    return path


def vplc(*words, timeout=100):
    return subprocess.run(
        [VPLC, *map(str, words)],
        cwd=DIR,
        env=ENV,
        timeout=timeout,
        capture_output=True,
        text=True,
        errors="replace",
    )


def run(files, watch=(), inputs=None, scans=1, more=()):
    """Gives the finished process, with its table in .rows."""
    words = ["run", *([files] if isinstance(files, str) else files), "--period", "10ms", *more]
    if inputs:
        put("in.csv", "".join(",".join(map(str, row)) + "\n" for row in inputs))
        words += ["--inputs", "in.csv"]
    else:
        words += ["--scans", scans]
    for name in watch:
        words += ["--watch", name]
    done = vplc(*words)
    done.rows = list(csv.DictReader(io.StringIO(done.stdout)))
    return done


# Logix


def tag(name, kind="DINT", value=0, size=0, more=""):
    head = f'<Tag Name="{name}" TagType="Base" DataType="{kind}" {more}'
    if size:
        values = list(value) if isinstance(value, (list, tuple)) else [value] * size
        cells = "".join(f'<Element Index="[{i}]" Value="{v}"/>' for i, v in enumerate(values))
        return (
            f'{head} Dimensions="{size}"><Data Format="Decorated"><Array DataType="{kind}" '
            f'Dimensions="{size}">{cells}</Array></Data></Tag>'
        )
    return (
        f'{head}><Data Format="Decorated"><DataValue DataType="{kind}"'
        f' Value="{value}"/></Data></Tag>'
    )


def ladder(name, *rungs):
    body = "".join(
        f'<Rung Number="{i}" Type="N"><Text><![CDATA[{text}]]></Text></Rung>\n'
        for i, text in enumerate(rungs)
    )
    return f'<Routine Name="{name}" Type="RLL"><RLLContent>\n{body}</RLLContent></Routine>\n'


def program(name, routines, tags=(), more=""):
    return (
        f'<Program Name="{name}" TestEdits="false" MainRoutineName="Main" Disabled="false" {more}>'
        f'<Tags>{"".join(tags)}</Tags><Routines>\n{"".join(routines)}</Routines></Program>\n'
    )


def task(name, programs, rate=10, more=""):
    kind = f'Type="PERIODIC" Rate="{rate}"' if rate else 'Type="CONTINUOUS"'
    scheduled = "".join(f'<ScheduledProgram Name="{each}"/>' for each in programs)
    return (
        f'<Task Name="{name}" {kind} Priority="10" Watchdog="500" InhibitTask="false" {more}>'
        f"<ScheduledPrograms>{scheduled}</ScheduledPrograms></Task>\n"
    )


def export(tags, programs, tasks=None, types="", modules="", add_ons="", more="", name="line.L5X"):
    tasks = tasks or [task("Cyclic", ["Line"])]
    nl = "\n"
    put(
        name,
        f"""<?xml version="1.0" encoding="UTF-8" standalone="yes"?>
<RSLogix5000Content SchemaRevision="1.0" SoftwareRevision="33.00" TargetName="Plant" TargetType="Controller">
<Controller Use="Target" Name="Plant" ProcessorType="1756-L83E" MajorRev="33" MinorRev="11" {more}>
<DataTypes>{types}</DataTypes><Modules>{modules}</Modules>
<AddOnInstructionDefinitions>{add_ons}</AddOnInstructionDefinitions>
<Tags>
{nl.join(tags)}
</Tags><Programs>
{"".join(programs)}</Programs><Tasks>
{"".join(tasks)}</Tasks></Controller></RSLogix5000Content>
""",  # noqa: E501
    )
    return name


# TwinCAT


def pou(name, declaration, body, methods=""):
    return f"""<?xml version="1.0" encoding="utf-8"?>
<TcPlcObject Version="1.1.0.1"><POU Name="{name}" Id="{{0}}"><Declaration><![CDATA[{declaration}]]></Declaration>
<Implementation><ST><![CDATA[{body}]]></ST></Implementation>{methods}</POU></TcPlcObject>
"""  # noqa: E501


def twincat_task(name="PlcTask", call="MAIN", microseconds=10000, priority=20):
    return (
        '<?xml version="1.0" encoding="utf-8"?>\n<TcPlcObject Version="1.1.0.1"><Task'
        f' Name="{name}" Id="{{0}}">'
        f"<CycleTime>{microseconds}</CycleTime><Priority>{priority}</Priority>"
        f"<PouCall><Name>{call}</Name></PouCall></Task></TcPlcObject>\n"
    )


# Logix again: add-on instructions and fault routines

# It counts each fault in Faults, and clears those of a bad subscript.


def message(name, kind, local, count=1):
    return (
        f'<Tag Name="{name}" TagType="Base" DataType="MESSAGE"><Data'
        f' Format="Message"><MessageParameters MessageType="CIP Data Table {kind}"'
        f' RemoteElement="Far" RequestedLength="{count}" ConnectedFlag="1" ConnectionPath="Other"'
        f' CommTypeCode="0" LocalIndex="0" LocalElement="{local}"/></Data></Tag>'
    )


# A plant of three hosts, each a process of its own

HOSTS = "".join(
    f'[[host]]\nname = "{name}"\nrack = "{name}"\naddress = "127.0.1.{11 + i}:4100"\n\n'
    for i, name in enumerate("abc")
)


def controller(name, files, more="", port=None):
    text = (
        f'[[controller]]\nname = "{name}"\nperiod = "50ms"\nprogram = {files!r}\n{more}\n'.replace(
            "'", '"'
        )
    )
    return text + (
        f'[[controller.segment]]\naddress = "127.0.1.20:{port}"\ncouplers = "8/8"\n\n'
        if port
        else ""
    )


class Plant:
    def __init__(self, body):
        put("plant.toml", 'name = "Test"\n' + HOSTS + body)
        self.process = None
        atexit.register(self.down)
        self.check = vplc("check", "plant.toml")

    def up(self, count, wanted="protected"):
        log = open(os.path.join(DIR, "up.log"), "a")
        self.process = subprocess.Popen(
            [VPLC, "up", "plant.toml"],
            cwd=DIR,
            env=ENV,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        if not self.wait(lambda: f"{count} {wanted}" in self.ask("status").stdout, 40):
            end(
                2,
                "the plant did not start: "
                + open(log.name).read()[-600:]
                + self.ask("status").stdout,
            )

    def down(self):
        if self.process and self.process.poll() is None:
            self.process.terminate()
            try:
                self.process.wait(30)
            except subprocess.TimeoutExpired:
                os.killpg(self.process.pid, signal.SIGKILL)

    def ask(self, command, *words):
        return vplc(command, "plant.toml", *words)

    def read(self, name, variable):
        done = self.ask("read", name, variable)
        return done.stdout.split()[-1] if done.returncode == 0 and done.stdout.split() else None

    def wait(self, test, seconds=10):
        limit = time.monotonic() + seconds
        while time.monotonic() < limit:
            if test():
                return True
            time.sleep(0.2)
        return False
