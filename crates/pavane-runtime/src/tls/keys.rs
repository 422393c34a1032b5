//! The private keys of a TLS directory. A renewal creates them there, and sends only the public ones.

use std::fs;
use std::path::Path;

use rcgen::{KeyPair, PublicKeyData, SignatureAlgorithm};
use serde::{Deserialize, Serialize};

use super::{format_error, lock_directory};
use crate::config::write_file_atomically;

/// Holds the id of a renewal and its keys, until their certificates arrive.
const NEXT_KEYS_FILE: &str = "next-keys.json";
/// Handshakes run on a node's event loop, and a new leader gets hundreds at once. With `rcgen`'s
/// default, P-384, each takes milliseconds. Ed25519 is faster still, but OpenSSL 3.0, and so `curl`,
/// cannot load the PKCS #8 v2 keys that `ring` writes for it.
static ALGORITHM: &SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

pub(super) fn generate_key() -> Result<KeyPair, String> {
    KeyPair::generate_for(ALGORITHM).map_err(format_error)
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PublicKey(Vec<u8>);

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        ALGORITHM
    }
}

/// The keys for which a directory needs certificates. Nodes that share a directory report equal ones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKeys {
    pub(super) node: PublicKey,
    pub(super) client: PublicKey,
}

impl PublicKeys {
    /// Returns the keys of `directory` for the renewal `renewal_id`. The first call creates them.
    pub fn prepare(directory: &Path, renewal_id: u64) -> Result<Self, String> {
        let _lock = lock_directory(directory).map_err(format_error)?;
        if let Some((stored_id, keys)) = Keys::load_next(directory)
            && stored_id == renewal_id
        {
            return Ok(keys.public);
        }
        let keys = Keys::generate()?;
        let bytes = serde_json::to_vec(&(renewal_id, &keys)).map_err(format_error)?;
        write_file_atomically(&directory.join(NEXT_KEYS_FILE), &bytes, 0o600)
            .map_err(format_error)?;
        Ok(keys.public)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Keys {
    pub public: PublicKeys,
    pub node_pem: String,
    pub client_pem: String,
}

impl Keys {
    pub fn generate() -> Result<Self, String> {
        let (node, client) = (generate_key()?, generate_key()?);
        Ok(Self {
            public: PublicKeys {
                node: PublicKey(node.der_bytes().to_vec()),
                client: PublicKey(client.der_bytes().to_vec()),
            },
            node_pem: node.serialize_pem(),
            client_pem: client.serialize_pem(),
        })
    }

    /// Reads the renewal id and the keys of [`PublicKeys::prepare`].
    pub fn load_next(directory: &Path) -> Option<(u64, Self)> {
        serde_json::from_slice(&fs::read(directory.join(NEXT_KEYS_FILE)).ok()?).ok()
    }

    pub fn remove_next(directory: &Path) -> Result<(), String> {
        super::remove_file(&directory.join(NEXT_KEYS_FILE))
    }
}
