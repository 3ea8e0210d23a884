package org.tallynet.voter;

import static org.tallynet.voter.FormatException.require;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Encodes a vector as its difference from a base. A null base is -1 for every probe. */
final class PayloadCodec {
    private static final int MAX_EXPONENT = 30;

    static final class Content {
        final int[] vector;

        /** Null, or one for each probe, which is -1 where there is no label. */
        final byte[] exponents;

        Content(int[] vector, byte[] exponents) {
            this.vector = vector;
            this.exponents = exponents;
        }
    }

    private PayloadCodec() {}

    static int computeMaxSize(int probeCount) {
        return 5 * probeCount + 1024;
    }

    static byte[] encodePayload(Task task, Content content, int[] base) {
        int[] order = sortProbes(task.probeCount, base);
        BitSet changed = new BitSet();
        BitSet hasClass = new BitSet();
        int[] classes = new int[task.probeCount];
        int changeCount = 0;
        int classCount = 0;
        for (int rank = 0; rank < order.length; rank++) {
            int value = content.vector[order[rank]];
            if (value != (base == null ? -1 : base[order[rank]])) {
                changed.set(rank);
                hasClass.set(changeCount++, value >= 0);
                if (value >= 0) {
                    classes[classCount++] = value;
                }
            }
        }
        List<byte[]> parts = new ArrayList<>();
        parts.add(Arrays.copyOf(changed.toByteArray(), (order.length + 7) / 8));
        parts.add(Arrays.copyOf(hasClass.toByteArray(), (changeCount + 7) / 8));
        for (int planeIndex = 0; planeIndex < countPlanes(task); planeIndex++) {
            byte[] plane = new byte[classCount];
            for (int index = 0; index < classCount; index++) {
                plane[index] = (byte) (classes[index] >> 8 * planeIndex);
            }
            parts.add(plane);
        }
        if (content.exponents != null) {
            ByteArrayOutputStream exponents = new ByteArrayOutputStream();
            for (int probe = 0; probe < task.probeCount; probe++) {
                if (content.vector[probe] >= 0) {
                    exponents.write(content.exponents[probe]);
                }
            }
            parts.add(exponents.toByteArray());
        }
        return deflateParts(parts);
    }

    static Content decodePayload(Task task, byte[] payload, int[] base, boolean hasExponents)
            throws FormatException {
        RecordReader reader = new RecordReader(inflatePayload(payload, task.probeCount));
        BitSet changed = readBitmap(reader, task.probeCount);
        BitSet hasClass = readBitmap(reader, changed.cardinality());
        int[] classes = new int[hasClass.cardinality()];
        for (int planeIndex = 0; planeIndex < countPlanes(task); planeIndex++) {
            byte[] plane = reader.readBytes(classes.length);
            for (int index = 0; index < classes.length; index++) {
                classes[index] |= (plane[index] & 0xff) << 8 * planeIndex;
            }
        }
        int[] order = sortProbes(task.probeCount, base);
        int[] vector = new int[task.probeCount];
        int changeIndex = 0;
        int classIndex = 0;
        for (int rank = 0; rank < order.length; rank++) {
            int value = base == null ? -1 : base[order[rank]];
            if (changed.get(rank)) {
                value = hasClass.get(changeIndex++) ? classes[classIndex++] : -1;
            }
            vector[order[rank]] =
                    RecordReader.checkRange("a class", value, -1, task.classCount - 1);
        }
        byte[] exponents = hasExponents ? readExponents(reader, vector) : null;
        require(reader.countRemaining() == 0, "the inflated payload has surplus bytes");
        return new Content(vector, exponents);
    }

    private static byte[] readExponents(RecordReader reader, int[] vector) throws FormatException {
        byte[] exponents = new byte[vector.length];
        for (int probe = 0; probe < vector.length; probe++) {
            int value = vector[probe] < 0 ? -1 : reader.readByte();
            exponents[probe] =
                    (byte) RecordReader.checkRange("an exponent", value, -1, MAX_EXPONENT);
        }
        return exponents;
    }

    private static BitSet readBitmap(RecordReader reader, int bitCount) throws FormatException {
        BitSet bitmap = BitSet.valueOf(reader.readBytes((bitCount + 7) / 8));
        require(bitmap.length() <= bitCount, "a padding bit of the payload is set");
        return bitmap;
    }

    private static int countPlanes(Task task) {
        return task.classCount <= 1 << 8 ? 1 : task.classCount <= 1 << 16 ? 2 : 3;
    }

    /** Returns the probe indices in the order of (base class, probe index). */
    private static int[] sortProbes(int probeCount, int[] base) {
        long[] keys = new long[probeCount];
        for (int probe = 0; probe < probeCount; probe++) {
            keys[probe] = (base == null ? 0L : base[probe] + 1L) << 32 | probe;
        }
        Arrays.sort(keys);
        int[] order = new int[probeCount];
        for (int rank = 0; rank < probeCount; rank++) {
            order[rank] = (int) keys[rank];
        }
        return order;
    }

    /** Ends a block after each part, so that each gets its own Huffman code. */
    private static byte[] deflateParts(List<byte[]> parts) {
        Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            byte[] buffer = new byte[16 * 1024];
            for (byte[] part : parts) {
                deflater.setInput(part);
                int size;
                do {
                    size = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
                    output.write(buffer, 0, size);
                } while (size == buffer.length);
            }
            deflater.finish();
            while (!deflater.finished()) {
                output.write(buffer, 0, deflater.deflate(buffer));
            }
            return output.toByteArray();
        } finally {
            deflater.end();
        }
    }

    static byte[] inflatePayload(byte[] payload, int probeCount) throws FormatException {
        int maxSize = computeMaxSize(probeCount);
        RecordReader.checkRange("the payload's size", payload.length, 1, maxSize);
        Inflater inflater = new Inflater(true);
        try {
            inflater.setInput(payload);
            byte[] inflated = new byte[maxSize + 1];
            int size = 0;
            for (int count = 1; count > 0 && size <= maxSize; size += count) {
                count = inflater.inflate(inflated, size, inflated.length - size);
            }
            require(size <= maxSize, "the payload inflates to more than " + maxSize + " bytes");
            require(inflater.finished(), "the payload's DEFLATE stream is truncated");
            require(inflater.getRemaining() == 0, "the payload has bytes after its DEFLATE stream");
            return Arrays.copyOf(inflated, size);
        } catch (DataFormatException error) {
            throw new FormatException("the payload is no DEFLATE stream: " + error.getMessage());
        } finally {
            inflater.end();
        }
    }
}
