"""The allocator's settings in a peer's process."""

import platform
import subprocess
import sys

import pytest

PROGRAM = """
import resource
from tallynet.runtime.process import raise_malloc_thresholds

def count_page_faults():
    first_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    arrays = [bytearray(400_000) for _ in range(5)]
    return resource.getrusage(resource.RUSAGE_SELF).ru_minflt - first_count

print([count_page_faults() for _ in range(3)][-1])
raise_malloc_thresholds()
print([count_page_faults() for _ in range(3)][-1])
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the thresholds are those of glibc")
def test_temporary_arrays_reuse_their_pages():
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True)

    default_count, actual_count = map(int, output.split())
    assert actual_count < default_count / 10
