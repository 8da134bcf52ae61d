package io.rejoindb.topology;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Watermark;

/** A position that {@code group} has committed. */
public record GroupWatermark(GroupId group, Watermark watermark) {}
