package dev.mayfly.replication;

import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;

/**
 * This member's key, and the certificates that it trusts in the others. Host names are verified.
 */
public record LogTls(KeyManager keys, TrustManager trust) {}
