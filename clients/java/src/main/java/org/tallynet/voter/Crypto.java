package org.tallynet.voter;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;

/** SHA-256 and the verification of P-256 signatures, by the platform's providers. */
final class Crypto {
    static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    /** The DER of a P-256 SubjectPublicKeyInfo (RFC 5480), up to its point. */
    static final byte[] PUBLIC_KEY_PREFIX =
            parseHex("3059301306072a8648ce3d020106082a8648ce3d030107034200");

    private Crypto() {}

    static byte[] computeHash(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }

    static byte[] computeVectorDigest(int[] vector) {
        ByteBuffer buffer = ByteBuffer.allocate(4 * vector.length).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asIntBuffer().put(vector);
        return computeHash(buffer.array());
    }

    static PublicKey decodePublicKey(byte[] point) throws GeneralSecurityException {
        byte[] encoded =
                new RecordWriter().writeBytes(PUBLIC_KEY_PREFIX).writeBytes(point).toBytes();
        return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
    }

    static boolean verifySignature(byte[] point, byte[] statement, byte[] signature) {
        try {
            Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
            verifier.initVerify(decodePublicKey(point));
            verifier.update(statement);
            // Some providers also decode the hybrid forms of a point, 0x06 and 0x07.
            return point[0] == 4 && verifier.verify(signature);
        } catch (SignatureException | InvalidKeyException | InvalidKeySpecException error) {
            return false;
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException(error);
        }
    }

    static String formatHex(byte[] bytes) {
        StringBuilder text = new StringBuilder();
        for (byte value : bytes) {
            text.append(Character.forDigit(value >> 4 & 15, 16));
            text.append(Character.forDigit(value & 15, 16));
        }
        return text.toString();
    }

    static byte[] parseHex(String text) {
        byte[] bytes = new byte[text.length() / 2];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) Integer.parseInt(text.substring(2 * index, 2 * index + 2), 16);
        }
        return bytes;
    }
}
