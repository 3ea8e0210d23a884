package org.tallynet.voter;

import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;

/** A {@link SigningKey} of any security provider. */
public final class KeyPairSigningKey implements SigningKey {
    private final PrivateKey privateKey;
    private final byte[] publicKey;

    /** The private key need not be exportable. */
    public KeyPairSigningKey(KeyPair keyPair) {
        byte[] encoded = keyPair.getPublic().getEncoded();
        int prefixSize = Crypto.PUBLIC_KEY_PREFIX.length;
        if (!Arrays.equals(Arrays.copyOf(encoded, prefixSize), Crypto.PUBLIC_KEY_PREFIX)) {
            throw new IllegalArgumentException("keyPair is not on the curve P-256 (secp256r1)");
        }
        privateKey = keyPair.getPrivate();
        publicKey = Arrays.copyOfRange(encoded, prefixSize, encoded.length);
    }

    /**
     * Returns the key in {@code directory}, and generates it on first use. The file is not
     * encrypted, so prefer the platform's key store where there is one.
     */
    public static KeyPairSigningKey loadOrCreate(File directory) throws IOException {
        try (DurableFile file = DurableFile.open(directory, "signing-key")) {
            byte[] content = file.readContent();
            if (content == null) {
                KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
                generator.initialize(new ECGenParameterSpec("secp256r1"));
                KeyPairSigningKey key = new KeyPairSigningKey(generator.generateKeyPair());
                RecordWriter writer = new RecordWriter().writeBytes(key.publicKey);
                file.replaceContent(writer.writeBlob(key.privateKey.getEncoded()).toBytes());
                return key;
            }
            RecordReader reader = new RecordReader(content);
            byte[] point = reader.readKey();
            PrivateKey privateKey =
                    KeyFactory.getInstance("EC")
                            .generatePrivate(new PKCS8EncodedKeySpec(reader.readBlob()));
            return new KeyPairSigningKey(new KeyPair(Crypto.decodePublicKey(point), privateKey));
        } catch (GeneralSecurityException error) {
            throw new IOException("cannot load or create a key in " + directory, error);
        }
    }

    @Override
    public byte[] getPublicKey() {
        return publicKey.clone();
    }

    @Override
    public byte[] signStatement(byte[] statement) throws IOException {
        try {
            Signature signer = Signature.getInstance(Crypto.SIGNATURE_ALGORITHM);
            signer.initSign(privateKey);
            signer.update(statement);
            return signer.sign();
        } catch (GeneralSecurityException error) {
            throw new IOException("the phone's key cannot sign", error);
        }
    }
}
