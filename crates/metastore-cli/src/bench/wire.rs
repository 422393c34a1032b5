//! The store's requests and responses in their Borsh layout, without allocation.
//!
//! The typed forms own their keys and values, which would cost more than the rest of a request.
//! The tests compare both forms.

use metastore_api::{commit, read, scan};
use pavane::runtime::client::codec::encode_request_with;

use super::generator::Body;
use super::run::Run;
use crate::workload::append_value;

fn append_count(output: &mut Vec<u8>, count: usize) {
    output.extend_from_slice(&(count as u32).to_le_bytes());
}

fn append_string(output: &mut Vec<u8>, append_content: impl FnOnce(&mut Vec<u8>)) {
    append_count(output, 0);
    let start = output.len();
    append_content(output);
    let length = (output.len() - start) as u32;
    output[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
}

/// Appends the request `body`, whose response will carry `id`.
pub fn encode_request(output: &mut Vec<u8>, run: &Run, id: u64, body: &Body) {
    let append_key =
        |output: &mut Vec<u8>, key| append_string(output, |output| run.append_key(output, key));
    match body {
        Body::Commit {
            identity,
            conditions,
            writes,
        } => encode_request_with::<commit::Request>(output, id, |output| {
            append_string(output, |output| {
                run.id.append_client_id(output, identity.client_index)
            });
            output.extend_from_slice(&identity.request_id.to_le_bytes());
            append_count(output, conditions.len());
            for condition in conditions {
                append_key(output, condition.key);
                pavane::encode_into(&condition.version, output);
            }
            append_count(output, writes.len());
            for write in writes {
                append_key(output, write.key);
                output.push(write.nonce.is_some().into());
                if let Some(nonce) = write.nonce {
                    append_string(output, |output| {
                        append_value(output, write.key, nonce, run.lengths.get_length(nonce))
                    });
                }
            }
        }),
        Body::Read { keys } => encode_request_with::<read::Request>(output, id, |output| {
            append_count(output, keys.len());
            keys.iter().for_each(|&key| append_key(output, key));
        }),
        Body::Scan { keys } => {
            let prefix =
                run.keys.format_key(keys.start)[..run.keys.get_group_prefix_length()].into();
            let request = scan::Request {
                prefix,
                after: None,
                limit: keys.len() as u32,
            };
            pavane::runtime::client::codec::encode_request(output, id, &request);
        }
    }
}

/// A key, and its version and value unless it is absent.
pub type ItemView<'a> = (&'a [u8], Option<(u64, &'a [u8])>);

/// Reads the items at the start of a `ReadResponse` or a `ScanResponse`.
pub struct ItemReader<'a> {
    input: &'a [u8],
    pub item_count: u32,
}

impl<'a> ItemReader<'a> {
    pub fn new(input: &'a [u8]) -> Option<Self> {
        let (count, input) = input.split_first_chunk()?;
        Some(Self {
            input,
            item_count: u32::from_le_bytes(*count),
        })
    }

    /// Returns `None` if the item is malformed.
    pub fn read_item(&mut self) -> Option<ItemView<'a>> {
        let key = self.read_string()?;
        let value = self.read_option(Self::read_string)?;
        let version = self.read_option(|reader| reader.read_array().map(u64::from_le_bytes))?;
        (value.is_some() == version.is_some()).then(|| (key, version.zip(value)))
    }

    /// Reads the field that follows the items of a `ScanResponse`.
    pub fn read_has_more(self) -> Option<bool> {
        pavane::decode(self.input).ok()
    }

    fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.input.split_off(..N)?.try_into().ok()
    }

    fn read_string(&mut self) -> Option<&'a [u8]> {
        let length = u32::from_le_bytes(self.read_array()?);
        self.input.split_off(..length as usize)
    }

    fn read_option<T>(
        &mut self,
        read_content: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<Option<T>> {
        match self.read_array()? {
            [0] => Some(None),
            [1] => read_content(self).map(Some),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use metastore_api::{Item, ReadResponse, ScanResponse};
    use pavane::runtime::client::codec;
    use smallvec::smallvec;

    use super::*;
    use crate::bench::verifier::{Condition, RequestIdentity, Write};
    use crate::workload::{Nonce, Workload};

    fn build_bytes(append: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut output = Vec::new();
        append(&mut output);
        output
    }

    #[test]
    fn requests_equal_their_typed_encoding() {
        let run = Run::new(
            Workload::parse(include_str!(
                "../../../../protocols/metastore/workloads/put.toml"
            ))
            .unwrap(),
            1,
        );
        let encode_body = |body| build_bytes(|output| encode_request(output, &run, 7, &body));
        let key = |index| run.keys.format_key(index).into();
        let body = Body::Commit {
            identity: RequestIdentity {
                client_index: 3,
                request_id: 4,
            },
            conditions: smallvec![
                Condition {
                    key: 1,
                    version: Some(5)
                },
                Condition {
                    key: 2,
                    version: None
                }
            ],
            writes: smallvec![
                Write {
                    key: 1,
                    nonce: Some(Nonce::MIN)
                },
                Write {
                    key: 2,
                    nonce: None
                }
            ],
        };
        let value = Some(build_bytes(|output| append_value(output, 1, Nonce::MIN, 256)).into());
        let typed = commit::Request {
            client_id: build_bytes(|output| run.id.append_client_id(output, 3)).into(),
            request_id: 4,
            conditions: vec![
                metastore_api::Condition {
                    key: key(1),
                    version: Some(5),
                },
                metastore_api::Condition {
                    key: key(2),
                    version: None,
                },
            ],
            writes: vec![
                metastore_api::Write { key: key(1), value },
                metastore_api::Write {
                    key: key(2),
                    value: None,
                },
            ],
        };
        assert_eq!(
            encode_body(body),
            build_bytes(|output| codec::encode_request(output, 7, &typed))
        );
        let typed = read::Request {
            keys: vec![key(1), key(2)],
        };
        assert_eq!(
            encode_body(Body::Read {
                keys: smallvec![1, 2]
            }),
            build_bytes(|output| codec::encode_request(output, 7, &typed))
        );
    }

    #[test]
    fn items_decode_from_their_typed_encoding() {
        let items = vec![
            Item {
                key: "a".into(),
                value: Some("x".into()),
                version: Some(5),
            },
            Item {
                key: "b".into(),
                value: None,
                version: None,
            },
        ];
        let scan_response = pavane::encode(&ScanResponse {
            items: items.clone(),
            has_more: false,
        });
        for response in [pavane::encode(&ReadResponse { items }), scan_response] {
            let mut reader = ItemReader::new(&response).unwrap();
            assert_eq!(reader.item_count, 2);
            assert_eq!(reader.read_item(), Some((&b"a"[..], Some((5, &b"x"[..])))));
            assert_eq!(reader.read_item(), Some((&b"b"[..], None)));
            assert_eq!(ItemReader::new(&response[..12]).unwrap().read_item(), None);
        }
    }
}
