#include "plan/cost_model.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>
#include <utility>

#include "plan/calibration_noise.h"
#include "plan/parity_settings.h"
#include "plan/profiles.h"
#include "plan/rebuild_load.h"
#include "plan/space.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::plan {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

struct Cluster {
  Cluster(std::string_view profile_name, std::size_t node_count)
      : nodes(node_count, find_profile(profile_name).to_hardware()),
        shape{.record_count = node_count * find_profile(profile_name).input_bytes_per_node / 100} {}

  pb::Prediction predict(const SortScenario& scenario = {}) const { return predict_sort(nodes, shape, scenario); }

  double predict_t2_ratio(const SortScenario& scenario = {}) const {
    const pb::Prediction prediction = predict(scenario);
    return prediction.seconds() / prediction.two_pass_seconds();
  }

  // To the input and the output.
  void add_parity() {
    assume_input_parity(nodes, shape);
    shape.has_output_parity = true;
    shape.output_parity_fraction = estimate_parity_fraction(nodes.size());
  }

  std::vector<pb::NodeHardware> nodes;
  SortShape shape;
};

TEST(CostModelTest, PhasesAddUpAndLieAboveTheDiskBound) {
  for (const Profile& profile : get_profiles()) {
    SCOPED_TRACE(profile.name);
    const pb::Prediction prediction = Cluster(profile.name, 8).predict();
    const auto input_bytes = static_cast<double>(profile.input_bytes_per_node);
    const double disk_rate = profile.disk_count * profile.disk_bytes_per_second;
    const double retained = static_cast<double>(profile.memory_bytes) / input_bytes;
    const double bytes_per_byte =
        retained > 1 / std::numbers::e ? 2 - std::log(retained) : 4 - std::numbers::e * retained;
    const double bound_seconds = bytes_per_byte * input_bytes / disk_rate;
    EXPECT_DOUBLE_EQ(prediction.two_pass_seconds(), 4 * input_bytes / disk_rate);
    EXPECT_THAT(prediction.seconds() / bound_seconds, AllOf(Ge(1), Le(1.3)));
    double phase_seconds = 0;
    for (const pb::PlanPhase& phase : prediction.phases()) phase_seconds += phase.seconds();
    EXPECT_DOUBLE_EQ(phase_seconds, prediction.seconds());
  }
}

TEST(CostModelTest, PresortedInputIsReadOnce) {
  for (const char* profile : {"standin", "ratio", "ledger"}) {
    Cluster cluster(profile, 8);
    double previous_ratio = cluster.predict_t2_ratio();
    for (const double fraction : {0.5, 0.9, 1.0}) {
      cluster.shape.presorted_fraction = fraction;
      EXPECT_THAT(cluster.predict_t2_ratio(), AllOf(Ge(0.5), Le(previous_ratio + 0.001))) << profile << " " << fraction;
      previous_ratio = cluster.predict_t2_ratio();
    }
    EXPECT_LE(previous_ratio, 0.57) << profile;
  }
}

TEST(CostModelTest, DirectRouteLiesAboveTheBoundOfSpilling) {
  for (const Profile& profile : get_profiles()) {
    Cluster cluster(profile.name, 8);
    cluster.shape.exchange_route = pb::ExchangeRoute::direct;
    const double disk_bytes =
        2 * (2.06 * static_cast<double>(profile.input_bytes_per_node) - static_cast<double>(profile.memory_bytes));
    const double bound_seconds = disk_bytes / (profile.disk_count * profile.disk_bytes_per_second);
    EXPECT_THAT(cluster.predict().seconds() / bound_seconds, AllOf(Ge(1), Le(1.3))) << profile.name;
  }
}

TEST(CostModelTest, HandlesFourTrillionRecordsAndNone) {
  Cluster cluster("ledger", 1000);
  cluster.shape.exchange_route = pb::ExchangeRoute::direct;
  cluster.shape.record_count = 4'000'000'000'000;
  const pb::Prediction prediction = cluster.predict();
  EXPECT_DOUBLE_EQ(prediction.two_pass_seconds(), 2000);
  EXPECT_THAT(prediction.spilled_bytes_per_node(), AllOf(Ge(360e9), Le(424e9)));
  EXPECT_THAT(prediction.reserved_bytes_per_node(), AllOf(Ge(424e9), Le(600e9)));
  cluster.shape.record_count = 0;
  EXPECT_THAT(cluster.predict().seconds(), AllOf(Ge(0), Le(5)));
}

TEST(CostModelTest, DataThatFitsInMemoryIsNotSpilled) {
  Cluster cluster("standin", 8);
  cluster.shape.record_count /= 20;
  EXPECT_EQ(cluster.predict().spilled_bytes_per_node(), 0);
  EXPECT_EQ(cluster.predict().runs_per_node(), 0);
}

TEST(CostModelTest, CompressionSavesTimeAndReplicasCostOneMoreWrite) {
  Cluster cluster("ratio", 16);
  cluster.shape.exchange_route = pb::ExchangeRoute::direct;
  const double ratio = cluster.predict_t2_ratio();
  EXPECT_THAT(cluster.predict_t2_ratio({.compression_ratio = 2}), AllOf(Ge(0.5), Le(ratio - 0.2)));
  cluster.shape.output_replica_count = 2;
  EXPECT_NEAR(cluster.predict_t2_ratio() - ratio, 0.27, 0.04);
}

TEST(CostModelTest, OrdinalsOfShortRecordsCompress) {
  Cluster cluster("standin", 8);
  cluster.shape.record_size = 16;
  cluster.shape.record_count = 1'000'000'000;
  const double tagged_bytes_per_node = (16 + 6) * 1e9 / 8;
  EXPECT_LT(cluster.predict().spilled_bytes_per_node(), tagged_bytes_per_node - 256 * kMiB);
}

TEST(CostModelTest, CompressionAtHighDiskRatesNeedsSeveralThreads) {
  Cluster cluster("ledger", 400);
  cluster.shape.exchange_route = pb::ExchangeRoute::direct;
  EXPECT_LT(cluster.predict_t2_ratio({.compression_ratio = 2}), cluster.predict_t2_ratio() - 0.15);
  for (pb::NodeHardware& node : cluster.nodes) {
    node.set_thread_count(1);
    node.mutable_disks()->MergeFrom(pb::NodeHardware(node).disks());
  }
  EXPECT_EQ(cluster.predict({.compression_ratio = 2}).seconds(), cluster.predict().seconds());
}

TEST(CostModelTest, InputReplicasHideASlowDisk) {
  Cluster cluster("standin", 8);
  const double seconds = cluster.predict().seconds();
  EXPECT_GT(cluster.predict({.slow_disk_factor = 3}).seconds(), 1.15 * seconds);
  cluster.shape.input_replica_count = 2;
  EXPECT_THAT(cluster.predict({.slow_disk_factor = 3}).seconds() / seconds, AllOf(Ge(1), Le(1.08)));
}

TEST(CostModelTest, LostNodeCostsAboutOneScan) {
  Cluster cluster("ledger", 400);
  cluster.shape.input_replica_count = 2;
  for (const double progress : {0.5, 0.95}) {
    EXPECT_THAT(cluster.predict_t2_ratio({.node_loss_progress = progress}) - cluster.predict_t2_ratio(),
                AllOf(Ge(0.25), Le(0.35)));
  }
  // A restart loses the time so far and the failure timeout.
  const double seconds = cluster.predict().seconds();
  EXPECT_NEAR(cluster.predict({.node_loss_progress = 0.2}).seconds(), 1.2 * seconds + 10, 0.01 * seconds);
}

TEST(CostModelTest, LossWithInputParityCostsRebuildingButNoRestart) {
  Cluster cluster("ledger", 400);
  Cluster replicated = cluster;
  replicated.shape.input_replica_count = 2;
  assume_input_parity(cluster.nodes, cluster.shape);
  EXPECT_LT(cluster.predict().seconds(), 1.005 * replicated.predict().seconds());
  for (const double progress : {0.7, 0.95}) {
    const SortScenario scenario{.node_loss_progress = progress};
    EXPECT_THAT(cluster.predict(scenario).seconds() / replicated.predict(scenario).seconds(), AllOf(Ge(1.01), Le(1.1)));
  }
}

TEST(CostModelTest, OneRingSharesItsReadsAndManyRingsSpreadThem) {
  Cluster ring("tenth", 16);
  assume_input_parity(ring.nodes, ring.shape);
  const RebuildLoad ring_load = estimate_rebuild_load(ring.shape, 1.0 / 16, 15);
  EXPECT_DOUBLE_EQ(ring_load.max_reads, 1);
  EXPECT_DOUBLE_EQ(ring_load.shared_fraction, 12.0 / 14);

  Cluster rings("tenth", 400);
  assume_input_parity(rings.nodes, rings.shape);
  const RebuildLoad rings_load = estimate_rebuild_load(rings.shape, 1.0 / 400, 399);
  // The busiest node shares two of the lost one's 16 rings, and is skipped by half of their files or more.
  EXPECT_THAT(rings_load.max_reads, AllOf(Ge(1.0 / 16), Le(1.5 / 16)));
  EXPECT_EQ(rings_load.shared_fraction, 0);
}

TEST(CostModelTest, RebuildingNarrowRowsLeavesTheDisksIdleMoreOften) {
  // Returns the time of a scan that rebuilds one node, for each byte that the busiest disks would read.
  const auto predict_seconds_per_read = [](std::size_t node_count) {
    Cluster cluster("ratio", node_count);
    assume_input_parity(cluster.nodes, cluster.shape);
    cluster.nodes.pop_back();
    cluster.shape.sorted_fraction = cluster.shape.rebuilt_fraction = 1 / static_cast<double>(node_count);
    const RebuildLoad load = estimate_rebuild_load(cluster.shape, cluster.shape.rebuilt_fraction, node_count - 1);
    return get_phase(cluster.predict(), "exchange").seconds() / (load.max_reads + 1 - load.shared_fraction);
  };
  EXPECT_THAT(predict_seconds_per_read(6) / predict_seconds_per_read(16), AllOf(Ge(1.05), Le(1.25)));
}

TEST(CostModelTest, RebuildingOneRingReadsAtThreeQuartersOfTheRateOfAScan) {
  Cluster cluster("ratio", 16);
  assume_input_parity(cluster.nodes, cluster.shape);
  const double scan_seconds = get_phase(cluster.predict(), "exchange").seconds();
  cluster.nodes.pop_back();
  cluster.shape.sorted_fraction = cluster.shape.rebuilt_fraction = 1.0 / 16;
  const RebuildLoad load = estimate_rebuild_load(cluster.shape, cluster.shape.rebuilt_fraction, 15);
  const double rebuild_seconds =
      get_phase(cluster.predict(), "exchange").seconds() - (1 - load.shared_fraction) * scan_seconds;
  // The measured rates are in journal/forecast-errors.md.
  EXPECT_NEAR(load.max_reads * scan_seconds / rebuild_seconds, 0.75, 0.03);
}

TEST(CostModelTest, PhasesOfASortInMemoryTransferTheInputAndTheReplicas) {
  Cluster cluster("ratio", 8);
  cluster.shape = {.record_count = 8'000'000, .output_replica_count = 2};
  const pb::Prediction prediction = cluster.predict();
  EXPECT_NEAR(get_phase(prediction, "exchange").disk_bytes_per_node(), 100e6, 1e6);
  EXPECT_NEAR(get_phase(prediction, "merge").disk_bytes_per_node(), 200e6, 2e6);
  EXPECT_EQ(get_phase(prediction, "recovery").seconds(), 0);
}

TEST(CostModelTest, RereadsOnlyWhereThatIsFaster) {
  Cluster cluster("ledger", 400);
  const pb::Prediction prediction = cluster.predict();
  EXPECT_EQ(prediction.exchange_route(), pb::ExchangeRoute::deferred);
  EXPECT_LT(prediction.spilled_bytes_per_node(), 1e9);
  cluster.shape.exchange_route = pb::ExchangeRoute::direct;
  EXPECT_LT(prediction.seconds(), 0.92 * cluster.predict().seconds());
  cluster.shape = {.record_count = cluster.shape.record_count / 2};
  EXPECT_EQ(cluster.predict().exchange_route(), pb::ExchangeRoute::direct);
}

TEST(CostModelTest, ChoosesTheFastestRouteAtEveryRatioOfDataToMemory) {
  std::mt19937_64 random(1);
  const auto draw_between = [&](double low, double high) {
    return low * std::pow(high / low, std::uniform_real_distribution()(random));
  };
  for (int trial = 0; trial < 300; ++trial) {
    const Profile& profile = get_profiles()[random() % get_profiles().size()];
    Cluster cluster(profile.name, static_cast<std::size_t>(draw_between(5, 60)));
    const double memory_bytes = static_cast<double>(profile.memory_bytes * cluster.nodes.size());
    cluster.shape.record_count = static_cast<std::uint64_t>(draw_between(0.3, 30) * memory_bytes / 100);
    // Merge groups are also chosen for what they save after a fault.
    cluster.shape.may_use_groups = false;
    if (random() % 2 == 0) cluster.add_parity();
    // A recovery round.
    if (random() % 2 == 0) cluster.shape.sorted_fraction = 1.0025 - draw_between(0.01, 1);
    const SortScenario scenario{.compression_ratio = random() % 4 == 0 ? 2.0 : 1.0,
                                .network_oversubscription = random() % 4 == 0 ? draw_between(1, 8) : 1};
    const pb::Prediction chosen = cluster.predict(scenario);
    for (const pb::ExchangeRoute route : {pb::ExchangeRoute::direct, pb::ExchangeRoute::deferred}) {
      cluster.shape.exchange_route = route;
      const pb::Prediction forced = cluster.predict(scenario);
      EXPECT_LE(chosen.seconds(), 1.002 * forced.seconds()) << "trial=" << trial << "\n"
                                                            << chosen.ShortDebugString() << "\n"
                                                            << forced.ShortDebugString();
    }
  }
}

TEST(CostModelTest, FewMachinesRereadAndSpill) {
  Cluster cluster("ledger", 130);
  cluster.shape.record_count = 400'000'000'000;
  cluster.add_parity();
  EXPECT_EQ(cluster.predict().exchange_route(), pb::ExchangeRoute::deferred);
  EXPECT_GT(cluster.predict().spilled_bytes_per_node(), 100e9);
}

TEST(CostModelTest, RecoveryRoundTakesLongerTheMoreItSortsAndSpillsOnlyRebuiltInput) {
  Cluster cluster("ledger", 32);
  cluster.add_parity();
  cluster.nodes.pop_back();
  cluster.shape.rebuilt_fraction = 1.0 / 32;
  double previous_seconds = 0;
  for (int part_count = 1; part_count <= 32; ++part_count) {
    cluster.shape.sorted_fraction = part_count / 32.0;
    const pb::Prediction prediction = cluster.predict();
    EXPECT_GT(prediction.seconds(), std::exchange(previous_seconds, prediction.seconds()));
    // Senders never withhold rebuilt records. Memory has space for those of 23 parts.
    const double rebuilt_bytes_per_part = cluster.shape.get_bytes() * cluster.shape.rebuilt_fraction / 31 / 32;
    EXPECT_LE(prediction.spilled_bytes_per_node(), std::max(0, part_count - 23) * rebuilt_bytes_per_part) << part_count;
  }
}

TEST(CostModelTest, UplinksCarryParityUnlessItStaysInsideTheRacks) {
  Cluster cluster("ledger", 400);
  cluster.add_parity();
  const double seconds = cluster.predict().seconds();
  SortScenario scenario;
  for (int index = 0; index < 400; ++index) scenario.uplinks.push_back({std::to_string(index / 40), 40 * 1250e6 / 4});
  EXPECT_EQ(cluster.predict(scenario).bottleneck(), "uplink");
  EXPECT_THAT(cluster.predict(scenario).seconds() / seconds, AllOf(Ge(1.7), Le(2)));
  cluster.shape.is_protection_inside_racks = true;
  EXPECT_THAT(cluster.predict(scenario).seconds() / seconds, AllOf(Ge(1.02), Le(1.25)));
  // The model expects 90% of an uplink's rate. These uplinks deliver a full quarter of their racks' link rates.
  for (auto& [rack, bytes_per_second] : scenario.uplinks) bytes_per_second /= 0.9;
  EXPECT_THAT(cluster.predict(scenario).seconds() / seconds, AllOf(Ge(1.02), Le(1.18)));
}

TEST(CostModelTest, InputParityHidesASlowDiskInALargeCluster) {
  Cluster cluster("ledger", 400);
  EXPECT_GT(cluster.predict({.slow_disk_factor = 10}).seconds(), 3 * cluster.predict().seconds());
  cluster.add_parity();
  EXPECT_THAT(cluster.predict({.slow_disk_factor = 10}).seconds() / cluster.predict().seconds(),
              AllOf(Ge(1), Le(1.08)));
}

TEST(CostModelTest, SlowNodeCostsMoreWithAnEqualRange) {
  Cluster cluster("standin", 8);
  scale_disk_rates(cluster.nodes[3], 0.5);
  EXPECT_GT(cluster.predict({.has_equal_ranges = true}).seconds(), 1.3 * cluster.predict().seconds());
}

TEST(CostModelTest, RereadingLetsASlowLinkWorkDuringTheMerge) {
  Cluster cluster("tenth", 8);
  cluster.shape.record_count /= 2;
  const SortScenario slow_link{.network_oversubscription = 6};
  const pb::Prediction deferred = cluster.predict(slow_link);
  cluster.shape.exchange_route = pb::ExchangeRoute::direct;
  const pb::Prediction direct = cluster.predict(slow_link);
  EXPECT_EQ(deferred.exchange_route(), pb::ExchangeRoute::deferred);
  EXPECT_THAT(deferred.seconds(), AllOf(Ge(direct.phases(1).seconds()), Le(0.95 * direct.seconds())));
}

TEST(CostModelTest, SortThatIsLimitedByItsOneMergeThreadDoesNotReread) {
  Cluster cluster("ratio", 2);
  for (pb::NodeHardware& node : cluster.nodes) {
    scale_disk_rates(node, 260);
    for (pb::DiskRates& disk : *node.mutable_disks()) disk.set_seek_seconds(2e-5);
    node.set_link_bytes_per_second(0);
    node.set_thread_count(16);
  }
  cluster.shape.record_count = 12'000'000;
  const pb::Prediction prediction = cluster.predict();
  EXPECT_EQ(prediction.bottleneck(), "cpu");
  EXPECT_EQ(prediction.exchange_route(), pb::ExchangeRoute::direct);
  // More memory brings more merge threads.
  for (pb::NodeHardware& node : cluster.nodes) node.set_memory_bytes(2048 * kMiB);
  cluster.shape.record_count = 60'000'000;
  EXPECT_EQ(cluster.predict().exchange_route(), pb::ExchangeRoute::deferred);
}

TEST(CostModelTest, DuplexDisksRereadOnlyForTheSlowestLink) {
  Cluster cluster("tenth", 8);
  for (pb::NodeHardware& node : cluster.nodes) {
    for (pb::DiskRates& disk : *node.mutable_disks()) disk.set_is_duplex(true);
  }
  EXPECT_EQ(cluster.predict().exchange_route(), pb::ExchangeRoute::direct);
  EXPECT_LT(cluster.predict_t2_ratio(), 0.53);
  cluster.nodes.back().set_link_bytes_per_second(cluster.nodes.back().link_bytes_per_second() / 3);
  EXPECT_EQ(cluster.predict().exchange_route(), pb::ExchangeRoute::deferred);
}

TEST(CostModelTest, UnevenInputIsLimitedByItsFullestDiskAndNotReread) {
  const Cluster cluster("ratio", 4);
  const double bytes = cluster.shape.get_bytes();
  SortScenario scenario{.disk_input_bytes = std::vector(4, std::vector(4, 0.53 * bytes / 15))};
  scenario.disk_input_bytes[1][2] = 0.47 * bytes;
  const pb::Prediction prediction = cluster.predict(scenario);
  EXPECT_THAT(prediction.phases(1).seconds() / (0.47 * bytes / 5e6), AllOf(Ge(1), Le(1.05)));
  EXPECT_EQ(prediction.exchange_route(), pb::ExchangeRoute::direct);
}

TEST(CostModelTest, NamesTheBottleneck) {
  Cluster cluster("ledger", 400);
  EXPECT_EQ(cluster.predict().bottleneck(), "disk");
  EXPECT_EQ(cluster.predict({.network_oversubscription = 10}).bottleneck(), "link");
  for (pb::NodeHardware& node : cluster.nodes) node.set_thread_count(1);
  EXPECT_EQ(cluster.predict({.uses_tls = true}).bottleneck(), "cpu");
}

TEST(CostModelTest, AssumesARateForANodeWithoutMeasurements) {
  Cluster cluster("ledger", 1);
  for (pb::DiskRates& disk : *cluster.nodes[0].mutable_disks()) disk.Clear();
  EXPECT_DOUBLE_EQ(cluster.predict().two_pass_seconds(), 500);
}

TEST(CostModelTest, RejectsInvalidParameters) {
  Cluster cluster("standin", 2);
  EXPECT_THROW(predict_sort({}, cluster.shape), InvalidInputError);
  EXPECT_THROW(cluster.predict({.compression_ratio = 0}), InvalidInputError);
  EXPECT_THROW(cluster.predict({.node_loss_progress = 0.5}), InvalidInputError);
  EXPECT_THROW(predict_sort(cluster.nodes, {.record_count = ~std::uint64_t{0}}), InvalidInputError);
  EXPECT_THROW(predict_sort(cluster.nodes, {.exchange_route = static_cast<pb::ExchangeRoute>(9)}), InvalidInputError);
  cluster.nodes[1].clear_disks();
  EXPECT_THROW(cluster.predict(), InvalidInputError);
  EXPECT_THAT([] { find_profile("other"); }, testing::ThrowsMessage<InvalidInputError>(testing::HasSubstr("standin")));
}

TEST(SpaceTest, ReservationCoversRunsOrOutputButNotBoth) {
  const SpaceReservation reservation = compute_space_reservation({.record_count = 20'000'000'000}, 1000, 0.001);
  EXPECT_THAT(reservation.bytes, AllOf(Ge(2.12e9), Le(2.7e9)));
  EXPECT_GE(reservation.bytes, reservation.max_output_record_count * 106);
  EXPECT_NEAR(get_max_output_record_count({}, reservation.bytes), reservation.max_output_record_count, 1);
}

TEST(SpaceTest, ReservationCoversReplicasAndTheRangeOfALostNode) {
  const SortShape shape{.record_count = 900'000'000, .output_replica_count = 2};
  const SpaceReservation reservation = compute_space_reservation(shape, 3, 1.0 / 3);
  EXPECT_GE(reservation.max_output_record_count, shape.record_count / 2);
  EXPECT_GE(reservation.bytes, shape.record_count * 100);
}

TEST(SpaceTest, OneNodeMayReceiveAllOfASmallJob) {
  EXPECT_EQ(compute_space_reservation({.record_count = 1000}, 1000, 0.001).max_output_record_count, 1000);
  EXPECT_EQ(get_max_output_record_count({}, 1), 0);
  EXPECT_THROW(compute_space_reservation({}, 1, 0), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::plan
