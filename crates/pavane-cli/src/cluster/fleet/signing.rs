//! The operator's signatures. Any machine may run a replica of the controller, so an agent accepts an executable or a
//! request from there only with one of these.

use anyhow::{Result, anyhow};
use ring::rand::{SecureRandom, SystemRandom};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

pub fn draw_bytes<const N: usize>() -> Result<[u8; N]> {
    let mut bytes = [0; N];
    (SystemRandom::new().fill(&mut bytes)).map_err(|_| anyhow!("cannot draw random bytes"))?;
    Ok(bytes)
}

pub fn format_hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn draw_secret() -> Result<String> {
    Ok(format_hexadecimal(&draw_bytes::<32>()?))
}

/// The seed of an Ed25519 key. Only the operator's directory has it.
#[derive(Clone, Serialize, Deserialize)]
pub struct SigningKey([u8; 32]);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct VerifyingKey(Vec<u8>);

impl SigningKey {
    pub fn generate() -> Result<Self> {
        draw_bytes().map(Self)
    }

    fn derive_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("the seed has 32 bytes")
    }

    pub fn get_verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.derive_pair().public_key().as_ref().to_vec())
    }

    pub fn sign_message(&self, message: &[u8]) -> Vec<u8> {
        self.derive_pair().sign(message).as_ref().to_vec()
    }
}

impl VerifyingKey {
    pub fn verify_signature(&self, message: &[u8], signature: &[u8]) -> Result<()> {
        (UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature))
            .map_err(|_| anyhow!("it lacks the operator's signature"))
    }
}
