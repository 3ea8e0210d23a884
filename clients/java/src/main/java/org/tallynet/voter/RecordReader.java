package org.tallynet.voter;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the field types of docs/voter-protocol.md, and checks their ranges. */
final class RecordReader {
    static final int DIGEST_SIZE = 32;
    static final int KEY_SIZE = 65;
    private static final int MAX_LIST_LENGTH = 15;

    private final byte[] bytes;
    private int position;

    RecordReader(byte[] bytes) {
        this.bytes = bytes;
    }

    int countRemaining() {
        return bytes.length - position;
    }

    byte[] readBytes(int size) throws FormatException {
        if (size > countRemaining()) {
            throw new FormatException(
                    "a field has " + countRemaining() + " bytes; expected " + size);
        }
        position += size;
        return Arrays.copyOfRange(bytes, position - size, position);
    }

    int readByte() throws FormatException {
        return readBytes(1)[0] & 0xff;
    }

    boolean readFlag() throws FormatException {
        return checkRange("a flag", readByte(), 0, 1) == 1;
    }

    int readInteger(String name, int minimum, int maximum) throws FormatException {
        long value = ByteBuffer.wrap(readBytes(4)).getInt() & 0xffffffffL;
        return checkRange(name, value, minimum, maximum);
    }

    int readIndex(String name) throws FormatException {
        return readInteger(name, 0, Integer.MAX_VALUE);
    }

    int readPositive(String name) throws FormatException {
        return readInteger(name, 1, Integer.MAX_VALUE);
    }

    long readTime(String name) throws FormatException {
        long value = ByteBuffer.wrap(readBytes(8)).getLong();
        FormatException.require(value > 0, name + " is " + value + "; expected 1 to 2^63 - 1");
        return value;
    }

    byte[] readDigest() throws FormatException {
        return readBytes(DIGEST_SIZE);
    }

    byte[] readKey() throws FormatException {
        return readBytes(KEY_SIZE);
    }

    byte[] readBlob() throws FormatException {
        return readBytes(readByte() << 8 | readByte());
    }

    String readText() throws FormatException {
        try {
            return StandardCharsets.UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(readBlob())).toString();
        } catch (CharacterCodingException error) {
            throw new FormatException("a text is not UTF-8");
        }
    }

    List<byte[]> readList() throws FormatException {
        int count = checkRange("a list's count", readByte(), 1, MAX_LIST_LENGTH);
        List<byte[]> records = new ArrayList<>();
        while (records.size() < count) {
            records.add(readBlob());
        }
        return records;
    }

    /** Reads a statement's context, which must be one of {@code expectedContexts}. */
    String readContext(String... expectedContexts) throws FormatException {
        String context = new String(readBytes(8), StandardCharsets.US_ASCII);
        List<String> expected = Arrays.asList(expectedContexts);
        FormatException.require(
                expected.contains(context), "the statement's context is not in " + expected);
        return context;
    }

    static int checkRange(String name, long value, int minimum, int maximum)
            throws FormatException {
        if (value < minimum || value > maximum) {
            throw new FormatException(
                    name + " is " + value + "; expected " + minimum + " to " + maximum);
        }
        return (int) value;
    }
}
