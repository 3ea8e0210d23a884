package org.tallynet.keyboard;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decodes the MessagePack types that a task file has. Every integer becomes a Long. */
final class MessagePackReader {
    private static final int MAXIMUM_DEPTH = 16;

    private final ByteBuffer buffer;

    private MessagePackReader(byte[] data) {
        buffer = ByteBuffer.wrap(data);
    }

    static Map<?, ?> decodeMap(byte[] data) {
        return (Map<?, ?>) new MessagePackReader(data).readValue(0);
    }

    private Object readValue(int depth) {
        if (depth > MAXIMUM_DEPTH) {
            throw new IllegalArgumentException("values are nested deeper than " + MAXIMUM_DEPTH);
        }
        int type = buffer.get() & 0xff;
        if (type < 0x80 || type >= 0xe0) return (long) (byte) type;
        if (type < 0x90) return readMap(type & 0xf, depth);
        if (type < 0xa0) return readList(type & 0xf, depth);
        if (type < 0xc0) return readString(type & 0x1f);
        switch (type) {
            case 0xc0:
                return null;
            case 0xc2:
            case 0xc3:
                return type == 0xc3;
            case 0xc4:
            case 0xc5:
            case 0xc6:
                return readBytes(readUnsigned(1 << (type - 0xc4)));
            case 0xcb:
                return buffer.getDouble();
            case 0xcc:
            case 0xcd:
            case 0xce:
            case 0xcf:
                return readUnsigned(1 << (type - 0xcc));
            case 0xd9:
            case 0xda:
            case 0xdb:
                return readString(readUnsigned(1 << (type - 0xd9)));
            case 0xdc:
            case 0xdd:
                return readList(readUnsigned(2 << (type - 0xdc)), depth);
            case 0xde:
            case 0xdf:
                return readMap(readUnsigned(2 << (type - 0xde)), depth);
            default:
                throw new IllegalArgumentException("unexpected MessagePack type " + type);
        }
    }

    private long readUnsigned(int byteCount) {
        long value = 0;
        for (int index = 0; index < byteCount; index++) value = value << 8 | (buffer.get() & 0xff);
        return value;
    }

    private byte[] readBytes(long size) {
        if (size > buffer.remaining()) {
            throw new IllegalArgumentException("a value of " + size + " bytes exceeds the data");
        }
        byte[] bytes = new byte[(int) size];
        buffer.get(bytes);
        return bytes;
    }

    private String readString(long size) {
        return new String(readBytes(size), StandardCharsets.UTF_8);
    }

    private List<Object> readList(long size, int depth) {
        List<Object> items = new ArrayList<>();
        while (items.size() < size) items.add(readValue(depth + 1));
        return items;
    }

    private Map<Object, Object> readMap(long size, int depth) {
        Map<Object, Object> items = new HashMap<>();
        for (long index = 0; index < size; index++) {
            items.put(readValue(depth + 1), readValue(depth + 1));
        }
        return items;
    }
}
