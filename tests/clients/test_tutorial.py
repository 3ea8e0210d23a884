"""docs/tutorial-phones.md, as printed there."""

import shlex

from tests.clients.java import JVM_OPTIONS, require_programs
from tests.docs.support import REPOSITORY_ROOT, read_code_blocks


def test_tutorial_reaches_a_final_round(run_script, free_ports, monkeypatch):
    """Each `text` block is the end of the output of the `sh` block before it."""
    require_programs("javac", "java")
    monkeypatch.setenv("TALLYNET", str(REPOSITORY_ROOT))
    monkeypatch.setenv("JDK_JAVA_OPTIONS", shlex.join(JVM_OPTIONS))
    blocks = read_code_blocks("docs/tutorial-phones.md")
    assert blocks[-1][0] == "text"
    for language, code in blocks:
        if language == "sh":
            output = run_script(code.replace("8443", str(free_ports[-7])))
        else:
            assert output.endswith(code)
