package org.tallynet.voter;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;

/** Writes the field types of docs/voter-protocol.md. */
final class RecordWriter {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    static RecordWriter beginStatement(String context, byte[] networkId) {
        return new RecordWriter()
                .writeBytes(context.getBytes(StandardCharsets.US_ASCII))
                .writeBytes(networkId);
    }

    RecordWriter writeBytes(byte[] bytes) {
        output.write(bytes, 0, bytes.length);
        return this;
    }

    RecordWriter writeByte(int value) {
        output.write(value);
        return this;
    }

    RecordWriter writeInteger(int value) {
        return writeByte(value >> 24).writeByte(value >> 16).writeByte(value >> 8).writeByte(value);
    }

    RecordWriter writeBlob(byte[] bytes) {
        if (bytes.length > 0xffff) {
            throw new IllegalArgumentException(
                    "a blob has " + bytes.length + " bytes; expected at most 65535");
        }
        return writeByte(bytes.length >> 8).writeByte(bytes.length).writeBytes(bytes);
    }

    /** Writes nothing if {@code content} is null. */
    RecordWriter writeSection(int tag, byte[] content) {
        return content == null
                ? this
                : writeByte(tag).writeInteger(content.length).writeBytes(content);
    }

    byte[] toBytes() {
        return output.toByteArray();
    }
}
