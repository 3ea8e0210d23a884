"""The Java library against the test vectors, and its build."""

import shutil
import zipfile

import pytest

from tests.clients.java import JAVA_ROOT, require_programs, run_program
from tests.docs.support import REPOSITORY_ROOT

VECTOR_PATHS = sorted(
    path for path in (REPOSITORY_ROOT / "spec/voter_protocol").glob("*.txt") if path.stem != "keys"
)


@pytest.mark.parametrize("path", VECTOR_PATHS, ids=lambda path: path.stem)
def test_library_passes_the_test_vectors(java_command, path):
    output = run_program([*java_command, "org.tallynet.voter.VectorCheck", path])
    assert int(output) == path.read_text().count("case = ")


def test_maven_builds_a_jar_for_java_8(tmp_path):
    require_programs("javac", "mvn")
    shutil.copytree(JAVA_ROOT, tmp_path / "java", ignore=shutil.ignore_patterns("target"))
    run_program(["mvn", "--batch-mode", "--quiet", "--file", tmp_path / "java/pom.xml", "package"])
    with zipfile.ZipFile(tmp_path / "java/target/tallynet.jar") as jar:
        class_file_version = jar.read("org/tallynet/voter/Phone.class")[6:8]
    assert int.from_bytes(class_file_version) == 52
