"""In TwinCAT a TIME is four bytes of milliseconds. MEMCPY of those into a buffer must give them.

The control has a UDINT in place of the TIME.
"""


from projects import CONTROL, end, pou, put, run, twincat_task


member = "UDINT := 1500" if CONTROL else "TIME := T#1500ms"
put(
    "plc/MAIN.TcPOU",
    pou(
        "MAIN",
        f"PROGRAM MAIN\nVAR Dwell : {member}; Buffer : ARRAY[0..9] OF UDINT; END_VAR",
        "MEMCPY(ADR(Buffer), ADR(Dwell), SIZEOF(Dwell));",
    ),
)
put("plc/PlcTask.TcTTO", twincat_task(microseconds=50000))
done = run("plc", ["Buffer[0]"])
if not done.rows:
    end(2, done.stderr)
got = list(done.rows[0].values())[-1]
end(int(got != "1500"), f"expected 1500; got {got}")
