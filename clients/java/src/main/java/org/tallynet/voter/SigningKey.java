package org.tallynet.voter;

import java.io.IOException;

/** The phone's P-256 key. {@link KeyPairSigningKey} adapts one of the Android Keystore. */
public interface SigningKey {
    /** Returns the 65 bytes of the uncompressed point, for which the backend issues a ticket. */
    byte[] getPublicKey();

    /** Returns the {@code SHA256withECDSA} signature of {@code statement}, in ASN.1 DER. */
    byte[] signStatement(byte[] statement) throws IOException;
}
