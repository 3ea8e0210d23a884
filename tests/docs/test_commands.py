"""The commands of the README and the tutorial, as printed there."""

from tests.docs.support import read_code_blocks


def test_readme_starts_and_stops_a_network(run_script):
    # .ci/run runs the block of `scripts/demo` and `scripts/test`.
    scripts = [code for language, code in read_code_blocks("README.md") if language == "sh"]
    output = run_script("".join(code for code in scripts if not code.startswith("scripts/")))
    assert "7 ready" in output


def test_tutorial_commands_print_the_documented_output(run_script):
    """Each `text` block is the end of the output of the `sh` block before it."""
    blocks = read_code_blocks("docs/tutorial.md")
    assert {language for language, _ in blocks} == {"sh", "text"}
    for language, code in blocks:
        if language == "sh":
            output = run_script(code)
        else:
            assert output.endswith(code)
