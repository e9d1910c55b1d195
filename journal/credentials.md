# Node credentials and their renewal

## Problem

A node authenticates in three places: TLS to managers, TLS on its control endpoint, and the Noise
handshake of each link, which must fit one datagram. No node may act as another, and browsers and
curl must accept the managers.

## Decisions

**One certificate for all three.** It carries the id, the role and the X25519 link key. A separate
signed link credential would be smaller, but would be a second format with its own expiry. A test
keeps the certificate under the handshake's 900 bytes with a 64-character id. All keys are ECDSA
P-256, because browsers reject Ed25519 certificates and one algorithm is simpler than two.

**Identity is a DNS name, not a callback.** The common way to check an id is `InsecureSkipVerify`
with a custom verifier, which fails open if one call site omits the verifier. Instead, each
certificate has a name derived from a hash of its id, and the managers share one more. A client
sets `ServerName` and the standard library does the rest. The hash is needed because DNS names
ignore case, while `nyc` and `NYC` are two ids. Only managers are certified for their host address.
Otherwise a relay on a manager's host could pose as the API and collect tokens.

**Renewal keeps the keys and needs no restart.** The first design loaded credentials once, with
renewal by rolling restart. That works for relays, which can be drained. It fails for gateways: a
gateway restart in the deployment test lost 741 kB of 7.1 MB. Options were to poll the file or to
reload on SIGHUP. SIGHUP won, because it does no background I/O and takes effect at a known time.
TLS configurations and link handshakes now read the certificate through an atomic pointer, and a
certificate that does not verify leaves the old one in use.

## Not built

- Automatic renewal. It needs the CA key online, on the managers.

Rotation of the CA and revocation of a manager came later, and needed the callback after all: see [revocation.md](revocation.md).
