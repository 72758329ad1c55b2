use std::{
    fs,
    os::unix::{
        fs::{FileTypeExt, MetadataExt, chown, symlink},
        net::UnixListener,
    },
};

use superblock_net::{FileAccess, write_atomically};

#[test]
fn a_special_file_is_not_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let [socket_path, link_path] = ["socket", "link"].map(|name| directory.path().join(name));
    let _listener = UnixListener::bind(&socket_path).unwrap();
    symlink(&socket_path, &link_path).unwrap();
    for path in [socket_path, link_path] {
        let error = write_atomically(&path, b"new", FileAccess::Public).unwrap_err();
        assert!(error.to_string().contains("expected a regular file"), "{error}");
        assert!(fs::metadata(path).unwrap().file_type().is_socket());
    }
}

#[test]
#[ignore = "needs root"]
fn a_replaced_file_keeps_its_owner_and_group() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    chown(&path, Some(1234), Some(5678)).unwrap();
    write_atomically(&path, b"new", FileAccess::Public).unwrap();
    let metadata = fs::metadata(&path).unwrap();
    assert_eq!((metadata.uid(), metadata.gid(), metadata.len()), (1234, 5678, 3));
}
