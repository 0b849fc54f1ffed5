#include "record/input_validation.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class FileStoreTest : public StorageTest {
 protected:
  pb::DataFile write_local_file(std::uint64_t file_id, std::uint32_t disk_index = 0) {
    return write_file(*node, file_id, records, {node->get_target(disk_index)});
  }

  void restart_node() {
    node.reset();
    node = start_node("a");
  }

  pb::DataFile import_records(const std::string& header = "") {
    io::write_file_atomically(import_path, header + records);
    pb::DataFile file;
    file.set_id(1);
    file.set_record_count(records.size() / 100);
    *file.add_replicas() = node->store.describe_imported_file(import_path, header.size());
    return file;
  }

  void confirm(const pb::DataFile& file) const {
    node->store.confirm_replica({kDatasetId, file.id(), 100, file.record_count()}, file.replicas(0));
  }

  std::unique_ptr<StorageNode> node = start_node("a");
  const std::string records = make_records(100, 3000);
  const fs::path dataset_directory = node->get_data_path(1).parent_path();
  const fs::path import_path = node->root / "import" / "données 1";
};

TEST_F(FileStoreTest, FinishedFileHoldsRawRecordsAndSurvivesARestart) {
  const pb::DataFile file = write_local_file(1);
  EXPECT_EQ(io::read_small_file(node->get_data_path(1)), records);
  restart_node();
  EXPECT_THAT(node->list_file_ids(), ElementsAre(1));
  EXPECT_EQ(read_file(*node, file), records);
}

TEST_F(FileStoreTest, UnfinishedFileLeavesNothing) {
  FileWriter(node->context, {kDatasetId, 1, 100}, {node->get_target(0)}).append(copy_to_buffer(records));
  restart_node();
  EXPECT_FALSE(fs::exists(dataset_directory));
}

// Requests a stop with the first rename.
struct StoppingFileSystem : io::FileSystem {
  int rename(const Path& old_path, const Path& new_path) override {
    stop_source.request_stop();
    return FileSystem::rename(old_path, new_path);
  }

  std::stop_source stop_source;
  const io::ScopedFileSystem scope{*this};
};

TEST_F(FileStoreTest, CommitThatIsCancelledAfterItsRenameLeavesNoUnlistedFile) {
  write_local_file(1);
  {
    ManagedDirectory& directory = node->store.get_directory(0);
    StoppingFileSystem file_system;
    for (const std::uint64_t file_id : {1, 2}) {
      file_system.stop_source = {};
      EXPECT_THROW(
          directory.commit_file(kDatasetId, file_id, directory.get_disk().create_scratch_file(),
                                directory.get_disk().create_scratch_file(), file_system.stop_source.get_token()),
          CancelledError);
    }
    // Its threads must not outlive the file system.
    node.reset();
  }
  restart_node();
  EXPECT_THAT(node->list_file_ids(), ElementsAre(1));
}

TEST_F(FileStoreTest, FileFromAnInterruptedCommitIsNeitherListedNorServed) {
  const pb::DataFile file = write_local_file(1);
  const fs::path temporary_path = dataset_directory / "00000000000000ff.tmp";
  fs::rename(node->get_data_path(1).replace_extension(".crc"), temporary_path);
  restart_node();
  EXPECT_THAT(node->list_file_ids(), IsEmpty());
  EXPECT_THROW(read_file(*node, file), BadReplicaError);
  EXPECT_FALSE(fs::exists(temporary_path));
}

TEST_F(FileStoreTest, PublishDeletesUnlistedFilesOnlyOnce) {
  write_local_file(1);
  write_local_file(2);
  node->store.apply_command(make_command(pb::DatasetCommand::publish, {1}));
  EXPECT_FALSE(fs::exists(node->get_data_path(2)));
  write_local_file(3);
  restart_node();
  node->store.apply_command(make_command(pb::DatasetCommand::publish));
  EXPECT_THAT(node->list_file_ids(), ElementsAre(1, 3));
}

TEST_F(FileStoreTest, PublishAfterARegistrationOnlyWritesTheMarker) {
  write_local_file(1);
  pb::DatasetCommand command = make_command(pb::DatasetCommand::publish);
  command.set_keeps_files(true);
  node->store.apply_command(command);
  EXPECT_TRUE(node->store.is_published(kDatasetId));
  EXPECT_EQ(node->list_file_ids().size(), 1);
}

TEST_F(FileStoreTest, DelayedPublishKeepsAFileThatALaterRepairWrote) {
  write_local_file(1);
  const Clock::time_point arrival_time = Clock::now();
  write_local_file(2);
  node->store.apply_command(make_command(pb::DatasetCommand::publish), arrival_time);
  EXPECT_THAT(node->list_file_ids(), ElementsAre(2));
}

TEST_F(FileStoreTest, DiscardDeletesOnlyNamedFilesThatWereNotWrittenAgain) {
  for (const std::uint64_t file_id : {1, 2, 3}) write_local_file(file_id);
  const Clock::time_point arrival_time = Clock::now();
  write_local_file(2);
  node->store.apply_command(make_command(pb::DatasetCommand::discard, {1, 2}), arrival_time);
  EXPECT_FALSE(fs::exists(node->get_data_path(1)));
  EXPECT_THAT(node->list_file_ids(), ElementsAre(2, 3));
}

TEST_F(FileStoreTest, DiscardKeepsTheFileOnAnotherDisk) {
  write_local_file(1);
  pb::DatasetCommand command = make_command(pb::DatasetCommand::discard, {1});
  command.set_disk_index(1);
  node->store.apply_command(command);
  EXPECT_THAT(node->list_file_ids(), ElementsAre(1));
}

TEST_F(FileStoreTest, DatasetIsReportedOnceAfterEachNewFileAndAfterItsPublication) {
  write_local_file(1);
  EXPECT_EQ(node->store.take_changed_datasets().size(), 1);
  EXPECT_TRUE(node->store.take_changed_datasets().empty());
  node->store.apply_command(make_command(pb::DatasetCommand::publish, {1}));
  EXPECT_EQ(node->store.take_changed_datasets().size(), 1);
  write_local_file(2);
  EXPECT_THAT(node->store.take_changed_datasets().at(0).file_ids(), ElementsAre(1, 2));
}

TEST_F(FileStoreTest, PathThatIsNotUtf8IsNotImported) {
  const fs::path path = node->root / "import/caf\xe9";
  io::write_file_atomically(path, records);
  EXPECT_THAT([&] { node->store.describe_imported_file(path, 0); },
              ThrowsMessage<InvalidInputError>(HasSubstr("UTF-8")));
}

TEST_F(FileStoreTest, AbandonSparesAPublishedDatasetOnEveryDisk) {
  write_local_file(1, 0);
  node->store.apply_command(make_command(pb::DatasetCommand::publish, {1}));
  write_local_file(2, 1);
  restart_node();
  node->store.apply_command(make_command(pb::DatasetCommand::abandon));
  EXPECT_THAT(node->list_file_ids(), ElementsAre(1, 2));
  node->store.apply_command(make_command(pb::DatasetCommand::remove));
  EXPECT_THAT(node->store.list_datasets(), IsEmpty());
  EXPECT_FALSE(fs::exists(dataset_directory));
}

TEST_F(FileStoreTest, RemoveKeepsFilesThatTheServiceDidNotCreate) {
  write_local_file(1);
  io::write_file_atomically(dataset_directory / "notes.dat", "mine");
  node->store.apply_command(make_command(pb::DatasetCommand::remove));
  EXPECT_THAT(std::vector<fs::path>(fs::directory_iterator(dataset_directory), {}),
              ElementsAre(dataset_directory / "notes.dat"));
}

TEST_F(FileStoreTest, LateWriteDoesNotResurrectAnAbandonedDataset) {
  FileWriter writer(node->context, {kDatasetId, 1, 100}, {node->get_target(0)});
  writer.append(copy_to_buffer(make_records(100, 1024)));
  node->store.apply_command(make_command(pb::DatasetCommand::abandon));
  EXPECT_THAT([&] { writer.finish({}); }, ThrowsMessage<IoError>(HasSubstr("has been deleted")));
  EXPECT_FALSE(fs::exists(dataset_directory));
}

TEST_F(FileStoreTest, CorruptReplicaIsReportedUntilItIsRewritten) {
  const pb::DataFile file = write_local_file(7);
  flip_byte(node->get_data_path(7), 200'000);
  EXPECT_NO_THROW(confirm(file));
  EXPECT_THAT([&] { read_file(*node, file); },
              testing::Throws<BadReplicaError>(testing::Property(&BadReplicaError::get_file_id, 7)));
  EXPECT_THROW(confirm(file), BadReplicaError);
  EXPECT_THAT(node->list_file_ids(), IsEmpty());
  EXPECT_EQ(read_partition(*node, make_single_file_partition(file), {.record_size = 100, .record_count = 10}),
            records.substr(0, 1000));
  write_local_file(7);
  EXPECT_NO_THROW(confirm(file));
  EXPECT_EQ(read_file(*node, file), records);
}

TEST_F(FileStoreTest, ChecksumsAreBoundToTheFileId) {
  const pb::DataFile file = write_local_file(1);
  write_local_file(2);
  fs::rename(node->get_data_path(2).replace_extension(".crc"), node->get_data_path(1).replace_extension(".crc"));
  EXPECT_THAT([&] { read_file(*node, file); }, ThrowsMessage<BadReplicaError>(HasSubstr("expected file_id")));
}

TEST_F(FileStoreTest, TruncatedReplicaIsNotConfirmed) {
  const pb::DataFile file = write_local_file(1);
  fs::resize_file(node->get_data_path(1), 100);
  EXPECT_THAT([&] { confirm(file); }, ThrowsMessage<BadReplicaError>(HasSubstr("size=100, expected 300000")));
}

TEST_F(FileStoreTest, FailedDiskNeitherListsNorConfirmsItsFiles) {
  const pb::DataFile file = write_local_file(1, 0);
  write_local_file(2, 1);
  node->disks.get_disk(0).mark_failed("injected");
  EXPECT_THAT(node->list_file_ids(), ElementsAre(2));
  EXPECT_THROW(confirm(file), BadReplicaError);
  EXPECT_THROW(read_file(*node, file), BadReplicaError);
}

TEST_F(FileStoreTest, AnyRecordRangeFitsTheStatedCapacity) {
  std::mt19937_64 random(5);
  for (const pb::DataFile& file : {write_local_file(1), import_records("17 bytes of head\n")}) {
    const ReplicaReader reader(node->store, {kDatasetId, 1, 100, 3000}, file.replicas(0));
    for (int attempt = 0; attempt < 200; ++attempt) {
      const std::uint64_t first = random() % 3000;
      const std::uint64_t count = 1 + random() % (3000 - first);
      const bool is_sample = attempt % 2 == 0;
      Buffer buffer =
          arena->allocate(is_sample ? get_sample_read_capacity(count * 100) : get_read_capacity(count * 100));
      const RecordBlock block =
          reader.read(first, count, std::move(buffer), is_sample ? ReadMode::kSample : ReadMode::kVerified).wait({});
      ASSERT_EQ(std::string_view(reinterpret_cast<const char*>(block.records.data()), block.records.size()),
                records.substr(first * 100, count * 100));
    }
    EXPECT_THROW(reader.read(2999, 2, arena->allocate(kMiB)), InvalidInputError);
  }
}

TEST_F(FileStoreTest, VisitYieldsWholeRecordsInOrder) {
  std::mt19937_64 random(6);
  for (const pb::DataFile& file : {write_local_file(1), import_records()}) {
    const ReplicaReader reader(node->store, {kDatasetId, 1, 100, 3000}, file.replicas(0));
    for (int attempt = 0; attempt < 100; ++attempt) {
      const std::uint64_t first = random() % 3000;
      const std::uint64_t count = 1 + random() % (3000 - first);
      const PendingRead read = reader.read(first, count, arena->allocate(get_read_capacity(count * 100)));
      read.wait_for_disk({});
      std::string visited;
      read.visit_records([&](Bytes piece) {
        EXPECT_EQ(piece.size() % 100, 0);
        visited.append(reinterpret_cast<const char*>(piece.data()), piece.size());
      });
      ASSERT_EQ(visited, records.substr(first * 100, count * 100));
    }
  }
}

TEST_F(FileStoreTest, VisitStopsBeforeTheFirstRecordThatOverlapsACorruptBlock) {
  const pb::DataFile file = write_local_file(1);
  const ReplicaReader reader(node->store, {kDatasetId, 1, 100, 3000}, file.replicas(0));
  Buffer buffer = arena->allocate(get_read_capacity(records.size()));
  std::byte* const data = buffer.data();
  const PendingRead read = reader.read(0, 3000, std::move(buffer));
  read.wait_for_disk({});
  data[3 * kChecksumBlockSize] ^= std::byte{1};
  std::size_t visited_size = 0;
  EXPECT_THROW(read.visit_records([&](Bytes piece) { visited_size += piece.size(); }), BadReplicaError);
  EXPECT_EQ(visited_size, round_down(3 * kChecksumBlockSize, 100));
}

TEST_F(FileStoreTest, ImportedFileThatChangesDuringAReadFailsIt) {
  const pb::DataFile file = import_records();
  PendingRead read =
      ReplicaReader(node->store, {kDatasetId, 1, 100, 3000}, file.replicas(0)).read(0, 10, arena->allocate(kMiB));
  std::ofstream(import_path, std::ios::app) << "more";
  EXPECT_THROW(read.wait({}), BadReplicaError);
}

TEST_F(FileStoreTest, ReplacedOrMissingImportedFileIsABadReplica) {
  const pb::DataFile file = import_records();
  io::write_file_atomically(import_path, records);
  EXPECT_THROW(read_file(*node, file), BadReplicaError);
  EXPECT_THROW(confirm(file), BadReplicaError);
  fs::remove(import_path);
  EXPECT_THROW(read_file(*node, file), BadReplicaError);
}

TEST_F(FileStoreTest, ImportsStayBelowTheImportRoots) {
  const fs::path outside_path = node->root / "import-other";
  io::write_file_atomically(outside_path, records);
  fs::create_symlink(outside_path, node->root / "import" / "link");
  for (const fs::path& path : {outside_path, node->root / "import/link", node->root / "import/../import-other"}) {
    EXPECT_THAT([&] { node->store.describe_imported_file(path, 0); },
                ThrowsMessage<InvalidInputError>(HasSubstr("not below an import root")));
  }
  pb::DataFile file = import_records();
  file.mutable_replicas(0)->mutable_imported()->set_path(outside_path);
  EXPECT_THAT([&] { read_file(*node, file); }, ThrowsMessage<BadReplicaError>(HasSubstr("not below an import root")));
}

// Replaces the file at `link_path` by a symbolic link just before it is opened.
class LinkSwapHook final : public io::FileSystem {
 public:
  LinkSwapHook(fs::path link_path, fs::path target) : link_path_(std::move(link_path)), target_(std::move(target)) {}

  FileDescriptor open(const Path& path, int flags, mode_t mode) override {
    if (path == link_path_) {
      fs::remove(path);
      fs::create_symlink(target_, path);
    }
    return FileSystem::open(path, flags, mode);
  }

 private:
  const fs::path link_path_;
  const fs::path target_;
};

TEST_F(FileStoreTest, ImportHasThePathOfTheFileThatWasOpened) {
  const fs::path other_path = node->root / "import" / "other";
  io::write_file_atomically(other_path, records);
  io::write_file_atomically(import_path, records);
  LinkSwapHook hook(import_path, other_path);
  const io::ScopedFileSystem scope(hook);
  EXPECT_EQ(node->store.describe_imported_file(import_path, 0).imported().path(), other_path);
  // Its threads must end before the hook does.
  node.reset();
}

TEST_F(FileStoreTest, PartialRecordErrorNamesThePathAndTheCause) {
  io::write_file_atomically(import_path, std::string(300, 'x') + "\n");
  EXPECT_THAT([&] { record::inspect_input_file(import_path, 301, {100}); },
              ThrowsMessage<InvalidInputError>(testing::AllOf(HasSubstr(import_path), HasSubstr("newline"))));
  EXPECT_EQ(record::inspect_input_file(import_path, 301, {.record_size = 100, .header_bytes = 100, .trailer_bytes = 1})
                .get_record_count(),
            2);
  EXPECT_THROW(record::inspect_input_file(import_path, 301, {.record_size = 1, .header_bytes = 302}),
               InvalidInputError);
}

}  // namespace
}  // namespace pipesort::storage
