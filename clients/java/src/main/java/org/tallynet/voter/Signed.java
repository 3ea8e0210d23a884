package org.tallynet.voter;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A statement with signatures. */
final class Signed {
    final byte[] encoded;
    final byte[] statement;

    /** The first signature of each signer; later ones do not count. */
    final Map<Integer, byte[]> signatures = new HashMap<>();

    Signed(byte[] encoded) throws FormatException {
        this.encoded = encoded;
        RecordReader reader = new RecordReader(encoded);
        statement = reader.readBlob();
        for (byte[] record : reader.readList()) {
            RecordReader fields = new RecordReader(record);
            signatures.putIfAbsent(fields.readIndex("signer"), fields.readBlob());
        }
    }

    /** Returns the encoding of {@code statement} with one signature. */
    static byte[] signStatement(byte[] statement, int signer, SigningKey key) throws IOException {
        RecordWriter signature =
                new RecordWriter().writeInteger(signer).writeBlob(key.signStatement(statement));
        return new RecordWriter()
                .writeBlob(statement)
                .writeByte(1)
                .writeBlob(signature.toBytes())
                .toBytes();
    }

    boolean isSignedBy(int signer, byte[] publicKey) {
        byte[] signature = signatures.get(signer);
        return signature != null && Crypto.verifySignature(publicKey, statement, signature);
    }
}
