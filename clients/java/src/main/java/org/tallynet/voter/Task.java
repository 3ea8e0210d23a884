package org.tallynet.voter;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** What a round votes on: the values of {@code tallynet cluster init}. */
public final class Task {
    static final int MAX_PROBE_COUNT = 1_000_000;
    private static final int MAX_CLASS_COUNT = 1 << 24;

    public final int probeCount;
    public final int classCount;
    public final String taskDigest;

    /** {@code taskDigest} is empty if the network has none. */
    public Task(int probeCount, int classCount, String taskDigest) {
        try {
            this.probeCount = RecordReader.checkRange("probeCount", probeCount, 1, MAX_PROBE_COUNT);
            this.classCount = RecordReader.checkRange("classCount", classCount, 2, MAX_CLASS_COUNT);
        } catch (FormatException error) {
            throw new IllegalArgumentException(error.getMessage());
        }
        this.taskDigest = taskDigest;
    }

    static Task decode(byte[] bytes) throws FormatException {
        RecordReader reader = new RecordReader(bytes);
        return new Task(
                reader.readInteger("probe_count", 1, MAX_PROBE_COUNT),
                reader.readInteger("class_count", 2, MAX_CLASS_COUNT),
                reader.readText());
    }

    byte[] encode() {
        return new RecordWriter()
                .writeInteger(probeCount)
                .writeInteger(classCount)
                .writeBlob(taskDigest.getBytes(StandardCharsets.UTF_8))
                .toBytes();
    }

    void checkVector(int[] vector) {
        if (vector.length != probeCount) {
            throw new IllegalArgumentException(
                    "the vote has " + vector.length + " values; expected " + probeCount);
        }
        for (int index = 0; index < probeCount; index++) {
            if (vector[index] < -1 || vector[index] >= classCount) {
                throw new IllegalArgumentException(
                        "vote[" + index + "] is " + vector[index] + "; expected -1 to "
                                + (classCount - 1));
            }
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Task && Arrays.equals(encode(), ((Task) other).encode());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encode());
    }

    @Override
    public String toString() {
        return probeCount + " probes, " + classCount + " classes, task digest '" + taskDigest + "'";
    }
}
