from pathlib import Path

VECTOR_DIRECTORY = Path(__file__).parents[2] / "spec/voter_protocol"


def read_cases(name):
    blocks = (VECTOR_DIRECTORY / f"{name}.txt").read_text("utf-8").split("\n\n")
    return [
        {key: value.strip() for key, value in (line.split(" =", 1) for line in block.splitlines())}
        for block in blocks
    ]


def mutate_bytes(data, random):
    """Return `data` after up to three replacements, insertions, deletions or truncations."""
    for _ in range(random.randint(1, 3)):
        start = random.randrange(len(data) + 1)
        stop = random.choice([start, start + 1, start + 1, start + 4, len(data)])
        size = random.choice([0, 1, min(stop - start, 4), min(stop - start, 4)])
        inserted = random.choice([bytes(size), b"\xff" * size, random.randbytes(size)])
        data = data[:start] + inserted + data[stop:]
    return data
