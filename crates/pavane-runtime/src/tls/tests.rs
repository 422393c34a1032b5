use std::fs;
use std::time::SystemTime;

use rcgen::{CertificateParams, ExtendedKeyUsagePurpose};
use tempfile::TempDir;

use super::authority::DAY;
use super::keys::Keys;
use super::*;

const HOST: &str = "10.0.0.1";

fn create_certificates() -> (Certificates, Issuer, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    generate_certificates(directory.path(), &[HOST]).unwrap();
    let certificates = Certificates::load(directory.path()).unwrap();
    let issuer = Issuer::load(&certificates, directory.path(), 30).unwrap();
    (certificates, issuer, directory)
}

/// Returns a node certificate with the parameters that `edit` sets, and its key.
fn create_custom_files(
    issuer: &Issuer,
    edit: fn(&mut CertificateParams),
) -> (Certificates, Certificates) {
    let (mut files, keys) = (Certificates::default(), Keys::generate().unwrap());
    let mut parameters = CertificateParams::new([NODE_DNS_NAME.to_owned()]).unwrap();
    edit(&mut parameters);
    let chain = (issuer.authority).sign_certificate(&parameters, &keys.public.node);
    files.set_chain(Identity::Node, chain.unwrap());
    (files, keys.into())
}

#[track_caller]
fn assert_refused<T>(result: Result<T, String>, expected: &str) {
    let error = result.err().unwrap();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn key_exchange_prefers_x25519() {
    assert_eq!(
        create_provider().kx_groups[0].name(),
        rustls::NamedGroup::X25519
    );
}

#[test]
fn certificate_that_no_handshake_accepts_is_refused() {
    let (current, issuer, _directory) = create_certificates();
    current.verify_successor(&current).unwrap();
    let verify_update =
        |update: &Certificates| current.verify_successor(&current.with_files(update));

    let (mut update, keys) = create_custom_files(&issuer, |parameters| {
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    });
    assert_refused(verify_update(&update), "are not usable");
    update.add_missing_keys(&keys);
    assert_refused(verify_update(&update), "serverAuth");

    let foreign_files = (create_certificates().1).create_credentials(Subject::Client("other"));
    assert_refused(verify_update(&foreign_files.unwrap()), "client.pem");
}

#[test]
fn node_refuses_older_files_and_a_certificate_without_its_host() {
    let (first, issuer, _directory) = create_certificates();
    let files = issuer.create_credentials(Subject::Machine("b", &["b.test."]));
    let mut second = first.with_files(&files.unwrap());
    second.record_version(&[first.get_history()]);
    first.verify_installation(&second, None).unwrap();
    assert_refused(first.verify_installation(&second, Some(HOST)), HOST);
    assert_refused(second.verify_installation(&first, None), "another command");
    second.verify_start("b.test.").unwrap();
    assert_refused(second.verify_start(HOST), "another machine");
}

#[test]
fn certificates_expire_before_their_authority() {
    let (certificates, issuer, directory) = create_certificates();
    let lifetime =
        (certificates.get_expiry_time(Identity::Node).unwrap()).duration_since(SystemTime::now());
    assert!((729 * DAY..=730 * DAY).contains(&lifetime.unwrap()));
    assert_refused(
        Issuer::load(&certificates, directory.path(), 3651),
        "add-authority",
    );

    let (expired, _) = create_custom_files(&issuer, |parameters| {
        parameters.not_after = rcgen::date_time_ymd(2020, 1, 2);
    });
    assert_refused(
        certificates.with_files(&expired).verify_start(HOST),
        "expired at 2020-01-02",
    );
}

#[test]
fn expiry_is_that_of_the_first_certificate_that_the_chain_needs() {
    let create_issuer = |name: &str, year, parent: Option<&rcgen::Issuer<rcgen::KeyPair>>| {
        let mut parameters = CertificateParams::new([NODE_DNS_NAME.to_owned()]).unwrap();
        (parameters.distinguished_name).push(rcgen::DnType::CommonName, name);
        parameters.not_after = rcgen::date_time_ymd(year, 1, 1);
        if name != "leaf" {
            parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        }
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = match parent {
            Some(parent) => parameters.signed_by(&key, parent),
            None => parameters.self_signed(&key),
        };
        (
            certificate.unwrap().pem(),
            rcgen::Issuer::new(parameters, key),
        )
    };
    for (years, expected) in [
        ([2300, 2200, 2100], "2100"),
        ([2300, 2100, 2200], "2100"),
        ([2100, 2200, 2300], "2100"),
        ([2300, 2020, 2200], "2020"),
    ] {
        let (root, root_issuer) = create_issuer("root", years[0], None);
        let (intermediate, issuer) = create_issuer("intermediate", years[1], Some(&root_issuer));
        let (leaf, _) = create_issuer("leaf", years[2], Some(&issuer));
        let (unused, _) = create_issuer("unused", 2021, None);
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("ca.pem"), root + &unused).unwrap();
        fs::write(
            directory.path().join("node.pem"),
            leaf + &intermediate + &unused,
        )
        .unwrap();
        let certificates = Certificates::load(directory.path()).unwrap();
        let time = certificates.get_expiry_time(Identity::Node).unwrap();
        assert_eq!(&humantime::format_rfc3339(time).to_string()[..4], expected);
        assert_eq!(certificates.verify_start(HOST).is_ok(), expected == "2100");
    }
}

#[test]
fn key_of_an_own_authority_issues_nothing_and_stays() {
    let (_, _, directory) = create_certificates();
    let (path, key) = (directory.path(), keys::generate_key().unwrap());
    let authority = CertificateParams::default().self_signed(&key).unwrap();
    fs::write(path.join("ca.pem"), authority.pem()).unwrap();
    fs::write(path.join("ca.key"), key.serialize_pem()).unwrap();
    let certificates = Certificates::load(path).unwrap();
    assert_refused(Issuer::load(&certificates, path, 30), "your own");
    certificates.remove_legacy_key(path, false).unwrap();
    assert!(path.join("ca.key").exists());
}

#[test]
fn longest_host_list_fits_a_handshake_and_a_longer_one_is_refused() {
    let (certificates, issuer, _directory) = create_certificates();
    // Each takes 64 bytes, and the name of all nodes 21.
    let names = Vec::from_iter((0..1000).map(|index| format!("h{index:061}")));
    let hosts = Vec::from_iter(names.iter().map(String::as_str));
    assert_refused(
        issuer.create_credentials(Subject::Operator(&hosts)),
        "64021 bytes",
    );
    let files = issuer.create_credentials(Subject::Operator(&hosts[1..]));
    (certificates.verify_successor(&certificates.with_files(&files.unwrap()))).unwrap();
}

#[test]
fn interrupted_save_is_completed_unless_its_version_is_unknown() {
    let directory = tempfile::tempdir().unwrap();
    let (path, certificates) = (
        directory.path(),
        Certificates::from(Keys::generate().unwrap()),
    );
    fs::create_dir(path.join("node.key.tmp")).unwrap();
    assert!(certificates.save(path).is_err());
    fs::remove_dir(path.join("node.key.tmp")).unwrap();
    assert!(Certificates::load(path).unwrap() == certificates);

    fs::write(path.join("pending.json"), "[2, {}]").unwrap();
    assert_refused(
        Certificates::load(path).map_err(format_error),
        "version 2 is not supported",
    );
}

#[test]
fn interrupted_save_does_not_revert_files_that_were_copied_later() {
    let (certificates, _, directory) = create_certificates();
    let (mut update, path) = (certificates, directory.path());
    update.add_authority().unwrap();
    fs::create_dir(path.join("ca.pem.tmp")).unwrap();
    assert!(update.save(path).is_err());
    fs::remove_dir(path.join("ca.pem.tmp")).unwrap();

    let (expected, _, source) = create_certificates();
    for entry in fs::read_dir(source.path()).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), path.join(entry.file_name())).unwrap();
    }
    assert!(Certificates::load(path).unwrap() == expected);
    assert!(!path.join("pending.json").exists());
}
